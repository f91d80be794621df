# Deferred copies never left the nodes

`deferred_copies_hold_expiry_forever`. Found by an independent model, testing [the fix for slow reads](slow_reads_on_all_replicas.md).

**Symptom.** With archive reads of 50 ms, 3,500 old copies got `pending`. Their files stayed on the nodes, and after a gateway's restart
held expiry for all 241 s of the run. No release had this bug.

**Cause.** A node's file is deleted only once one replay decides all of it, but each replay got only 1 s of lookups.

**Fix.** A deferred copy cannot settle anew, so the gateway keeps nothing and answers `retry`, and a replay counts it as finished. A serial
that the leader does not know as issued is never deferred, because that leader may be stale.

Another model saw in the code that a deposed leader could apply the allowance between its screening and its lookup. The serial is therefore checked again at the lookup.

**Other options.** Repeating a file's remainder would keep the gateway from that node's other files, whose payments are due within 30 s.

**Test.** `PacketPipelineTest.uploadPackets_shardDefersALookup_*` and `SettlementTest.findStoredDecisions_overdue*` failed without the fix.
The finder's script failed before and passes now.

**Cost.** A conflicting payment that is deferred leaves its proof only when it is uploaded again.
