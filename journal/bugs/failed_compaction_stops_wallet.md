# A failed compaction stopped every transaction of a wallet

`failed_compaction_stops_wallet`. Suspected by an independent model, reading the phone libraries, and confirmed by the test below.

**Symptom.** Without room for a second copy of a `FileWalletStore`, even reads failed.

**Cause.** Each transaction first ran the compaction that was due, and threw its error.

**Fix.** If the new file cannot be written, the store deletes it, goes on appending, and tries again 1 MiB later. A failure after the
rename is still thrown.

**Test.** `FileWalletStoreTest.runTransaction_compactionCannotWriteItsFile_keepsAppending`, which blocks the file's name instead of filling a disk.

**Cost.** None.
