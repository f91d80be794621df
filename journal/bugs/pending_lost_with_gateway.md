# Pending payments were lost with their gateway's disk

`pending_lost_with_gateway`, and the 30 s half of `pending_expires_while_gateway_is_cut_off`. An independent model, testing recorded histories, replaced the disk of a gateway after 10 `pending` answers. None settled.

**Cause.** The spool was the only copy.

**Fix.** `pending` now needs a second copy on any node, outside Raft, since the shard's log is unavailable just then. Every gateway polls the nodes, replays their copies and deletes them once they are decided. A gateway that reaches no node spools the packet and answers `retry`. One with a new disk holds expiry until the earlier copies are decided, and so does one that fails to decide a copy at once.

Letting the owner delete its copies would save a verification, but needs a failure detector and an identity for each disk. It was rejected on paper.

**Limits.** The choice of the node ignores zones, because the topology has none for gateways. If a gateway loses its disk while the copy's node is down for over 30 s, expiry does not wait for that copy.

**Tests.** `GatewaySpoolTest.gatewayLosesItsDisk_afterPending_settlesFromTheCopyOnANode`, `PacketPipelineTest.uploadPackets_shardDownAndNoSecondCopy_answersRetryButSettles`. The script failed before and passes now. Tests that stop every node now expect `retry`. `CopyReplayerTest` covers the hold at a start.

**Cost.** A round trip and a node's fsync before `pending`, a second verification, and up to 512 MiB on each node. Service 11 is new, so nodes are upgraded first.
