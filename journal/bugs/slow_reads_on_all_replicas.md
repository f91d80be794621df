# Very slow reads on every replica delayed new payments

`slow_reads_on_all_replicas`. A model found it while checking the fix of [slow reads on a leader](blocked_reads_stall_leader.md). With 0.3 s for each archive read on all three nodes, a relay uploaded 640 copies of older payments. A new payment was still `pending` after 40 s. That was so with the handover for slow reads, which changed the leader twice, and without it. With 10 ms, a burst of 7,800 copies delayed new payments by at most 9.8 s.

**Cause,** from the code. A call is answered only when all of its copies have been looked up. After 8 s the gateway considers the shard unavailable, and spools every payment until that call has an answer.

**Fix.** A leader starts no further lookup of a call after 1 s, and answers `Decision.DEFERRED` for the rest. The call's new payments are then decided, and the shard stays available. A deferred copy gets `retry`.
Only a serial that is decided or released is deferred, so no payment that could settle is. Calls of 0.6.0 gateways have no such limit.

**Test.** `SettlementTest.findStoredDecisions_*` and `PacketPipelineTest.uploadPackets_shardDefersALookup_*`; neither compiles without the fix. On real servers, the script had a payment `pending` after 35 s before, and passed after.

**Cost.** On such disks a phone needs several uploads for the verdicts of old copies. The first version spooled them, which [caused another bug](deferred_copies_hold_expiry_forever.md).
