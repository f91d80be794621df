# A restore dropped the spools

`restore_drops_spooled_payments` was found by an independent model, testing backups and restores. None of 20 payments that a surviving gateway had
answered with `pending` settled after the documented restore.

**Cause.** Neither the procedure nor the output mentioned the old spools.

**First step.** Copying their files to any new gateway became a step of both. The restore cannot do it: the files are on other hosts, whose
processes must be stopped. `BackupFaultTest.restore_rehearsed*` follows the printed step.

**Fix.** Every `pending` packet has a copy on a node, so the follower now saves those files each second, and a restore installs them on the new
nodes. That also covers the loss of the whole site. It deletes a file after 5 minutes in which no node listed it and the log was current: a node
that lost its disk lists nothing too. `SiteLossTest` failed without the installation. `SavedPacketCopiesTest` covers the deletion.

**Rejected.** Making the restore refuse until it is given every old spool would stop each existing restore script during a disaster.

**What stays open.** A backup from `backup create` cannot hold a later packet, and a follower lacks those of its last second. Only the manual step
recovers them. The expected failure shows the former.

**Cost.** One call a second to each node, and up to 512 MiB for each on the follower's disk.
