# A base filled the follower's disk

`full_backup_disk_stops_follower` was found by an independent model, testing backups and restores. `incomplete/` held all free space, so the follower
failed at every start.

**Cause.** It was deleted only before the next download, which needs the log to be current.

**Fix.** It is deleted at the start and after a failure. A download starts only if its size plus 10% is free. While the log continues a base, retries
slow down from 5 s to 10 minutes.

**Test.** `BackupFaultTest.follow_interruptedDownload_*` failed with the fix disabled. Only the reproduction, which mounts a small volume, covers the
free-space check. The reproduction was reported to fail on 0.6.0, and passed in one run with the fix.

**Cost.** `backup create` needs that reserve too.
