# A leader with a moderate delay toward the gateways stayed

`leader_slow_toward_gateways`. An independent model, reading the manual and the journal, listed it. With 120 ms of delay each way on only the gateway's link to the leader, that node still led after 20 payments, whose median latency was 0.3 s.

**Cause.** Replicas compared their disks and their links to each other. Of the gateways they learned only whether these need a relay, which takes a ping that is unanswered for 0.4 s.

**Fix.** Each gateway times a ping to every node once a second, and reports the result in its next ping. A replica adds the gateways' median to its `network` delay. Three details prevent needless handovers:

- The ping uses a second connection, and the node takes the minimum of five reports. Otherwise the leader's own load would make it look slow.
- The round trip counts only if both compared replicas know theirs. A node that has just started, or that no gateway reaches, would otherwise look fastest.
- The cause is `network`, which `status` reports only for a preferred leader, because a distant follower is a choice of placement.

At first the round trip also made a distant follower avoided. An independent model found that two such followers then refused the handover of a leader whose reads hung (`distant_followers_refuse_handover`). It now counts only against a leader or a preferred leader; `SlowMemberTest.leader_readsStallAndFollowersAreFarFromTheGateways_handsOver` tests that.

Release 0.6.0 ignores the ping's payload and the report's last field.

**Tests.** `SlowMemberTest.leader_slowOnlyTowardTheGateways_handsOver`, `AvoidancePolicyTest` and `RelayTest.findGatewayRoundTripMillis_*`; each fails without its part of the fix. The reproduction failed before and passes now.

**Cost.** One more connection, and two pings a second, from each gateway to each node.

A leader whose [server thread is blocked](blocked_log_output_stops_shard.md) or that [commits nothing](large_frames_dropped_stall_shard.md) was already replaced. The single freeze of 1.1 s in [slow-members.md](../slow-members.md) was not investigated.
