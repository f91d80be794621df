# A dead node that had listed copies held expiry without a limit

`dead_copy_node_holds_expiry`. An independent model, testing the second copies, restarted a gateway during an outage and then killed the node with its copy. The payment settled from the spool, but no escrow of that shard returned. No release had this bug.

**Cause.** The check at a gateway's start gave up only on nodes that had never answered.

**Fix.** After a restart with its own disk, where the check only guards against an old image, a gateway waits 30 s for such a node. After a new disk, a damaged record or another gateway's removal, the copies may be the only ones. It then still waits, and logs which node must be started or removed.

**Test.** `CopyReplayerTest.holdsExpiry_nodeWithCopiesFallsSilent_holdsBeyond30SecondsOnlyWithNewDisk`. The script failed before and passes now.
