# A gateway that started during an outage could not date its packets

`late_payment_settles_before_first_answer`. Found by an independent model, testing the expiry hold, and by the feature check.

**Symptom.** A gateway started while its shard had no majority, and a payment that it then received after the deadline settled. The feature
check had 40 such payments, 3.9 s late.

**Cause.** Only a shard's leader told a gateway the time. The first answer dates the 5 s before it, but not a copy that is already on a
node.

**Fix.** Until each shard has answered, a gateway asks every node for the time that has certainly passed, which the node would also use as a
leader.

**Tests.** `ShardTimesTest` fails if the nodes' time is not used, and `PacketPipelineTest.uploadPackets_shardIsDownSinceTheStart_*` if it is not
requested. With two of three nodes down, a script got `settled` before and
`expired` after.

**What remains.** The finder's script pauses all nodes, and so shows [the case without a
fix](late_payment_settles_after_gateway_restart.md), `late_payment_settles_at_undated_gateway`.

**Cost.** One call a second to each node while a shard has not answered since the gateway's start.
