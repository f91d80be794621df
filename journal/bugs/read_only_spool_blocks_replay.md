# A read-only spool replayed only eight files

`read_only_spool_blocks_replay`. An independent model, testing the gateway, made the disk read-only. 3,808 of 12,000 pending payments never settled.

**Cause.** A decided file that could not be deleted kept its place at the head of its partition.

**Fix.** It is forgotten, and deleted later. Files that fail repeatedly for any reason are replayed after the others.

**Tests.** `SpoolTest.replay_filesCannotBeDeleted_decidesEachOnce` and `replay_oldestFilesAlwaysFail_decidesLaterFile`. The script failed before and passes now.
