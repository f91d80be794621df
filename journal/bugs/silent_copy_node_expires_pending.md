# A pending payment expired while the node with its only copy was silent

`silent_copy_node_expires_pending`. Found by a model reading the check of the second copies, while tracing [a paused
server](paused_server_stays_unresponsive.md).

**Symptom.** A gateway lost its disk, and the node with the copy of its `pending` payment was down for 70 s. The payment got `expired`. No
release had this bug in this form: 0.6.0 has no second copies.

**Cause.** The check of the copies gave up after 30 s on a node that had never answered, and so took an unknown for none. A restart also
shortened the wait to 2 s, because the gateway forgot that its spool had been damaged, and did not notice that another gateway had been
removed while it was down.

**Fix.** When packets may be lost, the gateway holds expiry until every node has answered or been removed. Its marker file lists the
gateways, and is deleted before a damaged spool file is. `status` and `OffpayNodeHoldsExpiry` name the node.

**Test.** `CopyReplayerTest.holdsExpiry_newDiskAndSilentNode_*` and `holdsExpiry_restartWithSilentNode_*`: four cases failed without the
fix. A script on real servers got `expired` before and a receipt after.

**Cost.** No escrow returns while a node is down at a gateway's first start, at a gateway's removal, after damage to a spool, or at the
restart of a gateway that missed a change of the gateways. Starting or removing the node ends that.
