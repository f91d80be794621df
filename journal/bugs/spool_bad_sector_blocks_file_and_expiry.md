# One bad sector blocked a whole spool file

`spool_bad_sector_blocks_file_and_expiry`. An independent model, testing the gateway, injected EIO for one block. 999 of 1,000 payments stayed undecided, and expiry was held.

**Cause.** The file was read whole or not at all.

**Fix.** After an error it is read block by block. It is kept and read again, because an error can pass and deletion cannot be undone. It holds expiry for 20 s, or for an hour if no block is readable.

**Tests.** `UnreadableFileTest`, whose two cases fail with the reading by blocks and the end of the hold taken out. The script failed before and passes now.

**Cost.** The alerts continue until an operator deletes the file.
