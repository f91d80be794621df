# An emptied spool file counted as undamaged

`truncated_spool_expires_pending`. Found by an independent model, testing [the wait for a silent
node](silent_copy_node_expires_pending.md).

**Symptom.** A spool file was truncated to 0 bytes while the node with its copies was down. The gateway waited only 2 s for that node, and
20 timely `pending` payments expired.

**Cause.** A file that ends between two records has only valid checksums.

**Fix.** A file that is empty, or shorter than this process has known it, is damaged, which starts the check of the copies.

**`truncated_spool_hidden_by_append`.** Another independent model showed that an append took the length from the file again, which hid the damage. It now adds what it has written; the test below covers it.

**Test.** `SpoolTest.readContent_emptiedOrCutBetweenRecords_isDamaged` failed without the fix. The finder's script failed before and passes
now.

**Cost.** None. A file that is cut exactly between records, or deleted, while the gateway is stopped looks like [an old disk
image](old_gateway_disk_expires_pending.md).
