# A restore dropped the spools

`restore_drops_spooled_payments` was found by an independent model, testing backups and restores. None of 20 payments that a surviving gateway had
answered with `pending` settled after the documented restore.

**Cause.** Neither the procedure nor the output mentioned the old spools.

**Still open; only mitigated.** Copying their files to any new gateway is now a step of both. The restore cannot do it: the files are on other hosts, whose processes must be
stopped.
An automatic transfer, such as a follower that also saves undecided packets, was not tried.

**Test.** `BackupFaultTest.restore_rehearsed*` requires the printed step, follows it, and waits for the settlement. The reproduction, reported to fail
on 0.6.0, passed once it followed the printed step.

**Cost.** A manual step. If it is skipped, those payments settle only when a phone uploads them again.
