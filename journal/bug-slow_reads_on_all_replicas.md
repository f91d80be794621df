# Open: very slow reads on every replica delay new payments

`slow_reads_on_all_replicas`. A model found it while checking the fix of [slow reads on a leader](bug-blocked_reads_stall_leader.md). With 0.3 s for each archive read on all three nodes, a relay uploaded 640 copies of older payments. A new payment was still `pending` after 40 s. That was so with the handover for slow reads, which changed the leader twice, and without it. With 10 ms, a burst of 7,800 copies delayed new payments by at most 9.8 s.

**Cause,** from the code. A call is answered only when all of its copies have been looked up. After 8 s the gateway considers the shard unavailable, and spools every payment until that call has an answer.

**Not attempted.** A leader would have to answer the new payments of a call before its cold copies, which changes the protocol. No member is healthier than another, so no handover helps. The delayed payments stay in the spool.
