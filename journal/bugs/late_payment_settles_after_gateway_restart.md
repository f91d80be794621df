# A late payment settled from the spool of a restarted gateway

`late_payment_settles_after_gateway_restart`. Found by a model, as the remainder of [the fix for second
copies](late_payment_settles_from_node_copy.md).

**Symptom.** A payment was first uploaded 5 s after its deadline, while its shard was down. The gateway restarted, and the payment settled.
An overload run had 233 such settlements.

**Cause.** The time of receipt was only in memory, and a packet of unknown age counts as timely.

**Fix.** Spool format 3 stores with each record a lower bound of its time of receipt, in the shard's confirmed time. For a packet whose
shard is unknown it is the lowest of all shards, which now also dates the copies of `unconfirmed`. A partly replayed or damaged file keeps
each time.

**Other options.** A time record among the packets would be smaller, but after damage a packet would inherit another's later time, and a
short packet of format 2 could imitate one. A time in the file's name needs a file for each second.

**A wrong first version** replayed a file in segments of 250 ms. The smaller calls got less of a shard's credit, and the flow-control
simulation had 297 spooled payments undecided after 25 s. A replay now has a time for each packet.

**Test.** `PacketPipelineTest.replay_restartAfterUploadsBeforeAndAfterDeadline_*` failed with the stored time ignored.
`SpoolReceiptTimeTest` and `SpoolCodecTest` cover the format, and a file of format 2. The script got `settled` before and `expired` after.
`replay_shardWithholdsAPacketOfUnknownAge_settlesIt` now restarts the gateway before the upload too, since its packet would otherwise have a
time.

**What has no fix.** `late_payment_settles_at_undated_gateway`. A gateway that has not heard from any node since its start has no trusted
time. Take one history in which it receives a packet just before the deadline and its machine is then frozen with all of its clocks, and one
in which it starts that much later and receives the packet late. It sees the same in both once the shard answers, and the first must not
expire. Its wall clock would tell them apart only if it were right, which P2 does not assume.

**Cost.** 8 bytes for each spooled packet. Release 0.6.0 ignores files of format 3, so a gateway must have an empty spool before it is
downgraded.
