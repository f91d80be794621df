# A new base failed `verify` and `create`

`new_base_fails_concurrent_tools` was found by an independent model, testing backups and restores. Both failed when they overlapped the follower's
download.

**Cause.** The follower deleted files that `verify` had listed. A replica held one backup, which each downloader replaced or deleted.

**Fix.** Readers hold a shared lock on `readers.lock`, and the follower postpones deletions. A replica holds up to four backups by epoch, and counts
the downloaders of each.

**Other options and wrong guesses.** Restarting the failed tool can starve if a download takes longer than the other's retry delay.

**Test.** `ReplicaBackupTest.prepareFiles_concurrent*` and `BackupFaultTest.follow_backupIsBeingRead_*` failed with the fix disabled. The reproduction
was reported to fail on 0.6.0, and passed in one run with the fix.

**Cost.** The new request `ReleaseBackup`. A 0.6.0 tool still deletes all of a replica's backups.
