# A damaged `progress` file blocked a restore

`damaged_progress_blocks_restore` was found by an independent model, testing backups and restores. One flipped bit made the intact log unusable.

**Cause.** The restore required this file, although it only marks the end of the log.

**Fix.** Without it, the end is unknown. The error names the time that the log reaches, and a restore with `--until` succeeds if the log reaches that
time. The check for a running follower still waits for the file to change.

**Test.** `BackupFaultTest.restore_logOfUnstartedShard*` failed with the fix disabled. The reproduction was reported to fail on 0.6.0, and passed in
one run with the fix.

**Cost.** The operator must pass `--until`, because a shortened log could otherwise pass for a whole one.
