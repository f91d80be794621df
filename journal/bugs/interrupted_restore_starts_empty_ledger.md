# An interrupted restore started as an empty bank

`interrupted_restore_starts_empty_ledger` was found by an independent model, testing backups and restores. After SIGHUP, the directory looked
complete, and its cluster rejected valid payments as `forged`.

**Cause.** Keys and configuration were written before the data, and only an exception removed them.

**Fix.** Everything is written under `.incomplete` in the target, then moved up, with `cluster.json` last. A repeated restore deletes the leftover.
Independently, a restored cluster never founds a shard.

**Other options and wrong guesses.** Renaming a sibling directory is atomic, but fails if the target is a mount point.

**Test.** `BackupFaultTest.restore_interrupted*`, which copies the target during the installation, failed with the fix disabled. The reproduction,
reported to fail on 0.6.0, passed. It waits for a node's directory, so its signal now arrives after the data is complete.

**Cost.** A signal between the final renames leaves complete but too few directories, which the operator must delete.
