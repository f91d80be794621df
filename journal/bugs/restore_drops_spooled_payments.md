# A restore dropped the spools

`restore_drops_spooled_payments` was found by an independent model, testing backups and restores. None of 20 payments that a surviving gateway had
answered with `pending` settled after the documented restore.

**Cause.** Neither the procedure nor the output mentioned the old spools.

**First step.** Copying their files to any new gateway became a step of both. The restore cannot do it: the files are on other hosts, whose
processes must be stopped. `BackupFaultTest.restore_rehearsed*` follows the printed step.

**Fix.** Every `pending` packet has a copy on a node, so the follower now saves those files each second, and a restore installs them on the new
nodes. That also covers the loss of the whole site. It deletes a file after 5 minutes in which no node listed it and the log was current: a node
that lost its disk lists nothing too. `SiteLossTest` failed without the installation. `SavedPacketCopiesTest` failed without the checks of a file's length and of the log.

**Rejected.** Making the restore refuse until it is given every old spool would stop each existing restore script during a disaster.

`backup create` still lacked payments that were `pending` when it ran. It now saves the copies too, before its cut.
`BackupFaultTest.create_nodeHasPacketCopies_*` failed without that.

**What stays open, and why no fix exists.** A payment that is answered after the backup's last write changes none of the restore's inputs. So the restore
does the same with and without that payment, and cannot settle it. Nor can it refuse in only that case. A `pending` that waits for the backup would
make it a replica whose outage stops payments, and a finished `backup create` cannot be waited for at all. The old spools and the phones, which keep a
packet until its verdict, still recover it. The expected failure shows the loss without either.

**Cost.** One call a second to each node, and up to 512 MiB for each on the follower's disk.
