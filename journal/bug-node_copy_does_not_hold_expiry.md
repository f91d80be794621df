# A pending payment expired beside its second copy

`node_copy_does_not_hold_expiry`. An independent model, testing the second copies, removed a dead gateway during a shard's outage. Its 10 `pending` payments got `expired`, although a running node held their copies.

**Cause.** The dead gateway's silence was all that held expiry for its copies, and its removal ended that. A gateway that started from an old disk image did not hold it either.

**Fix.** At every start, and whenever a gateway leaves the topology, a gateway holds expiry until the copies that the nodes then list are decided. Holding it for every copy was rejected: after each outage, late payments would settle.

**What remains.** A removal within seconds of the shard's return can reach the leader before another gateway's report does.

**Test.** `CopyReplayerTest`. The script failed before and passes now.

**Cost.** During such a hold, a late payment can settle.
