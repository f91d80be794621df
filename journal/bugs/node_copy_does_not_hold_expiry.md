# A pending payment expired beside its second copy

`node_copy_does_not_hold_expiry`. An independent model, testing the second copies, removed a dead gateway during a shard's outage. Its 10 `pending` payments got `expired`, although a running node held their copies.

**Cause.** The dead gateway's silence was all that held expiry for its copies, and its removal ended that. A gateway that started from an old disk image did not hold it either.

**Fix.** At every start, and whenever a gateway leaves the topology, a gateway holds expiry until the copies that the nodes then list are decided. Holding it for every copy was rejected: after each outage, late payments would settle.

**The removal's race.** The leader could learn of a removal before the other gateways, and then went by their earlier reports. A model found that in the code. A script showed it by pausing the other gateway during the removal, while the copy's node was down: the payment got `expired`. Now a report carries a hash of the gateways that its sender knows, and a leader counts it only if that is its own. This also holds expiry while a leader has yet to learn of an added gateway. The script then passed four times. In one more run the paused gateway never answered again; its log was not kept, and the cause is unknown. The test is `GatewayBacklogsTest.computeLimitMillis_reportNamesOtherGateways_releasesNothing`. A node of 0.6.0 cannot read such a report, so nodes are upgraded first.

**Damage.** A damaged spool record released the hold before its copy was replayed, as another model saw in the code. It now starts the same check (`CopyReplayerTest.holdsExpiry_spoolLosesRecords_holdsUntilTheCopiesAreGone`). An unreadable block at first did not, so 14 of 100 `pending` payments expired while their node was paused (`bad_sector_expires_pending`, found by an independent model). Each damaged file now starts it once (`UnreadableFileTest`), and the script then passed 13 of 13 runs on a quiet machine. One run on a busy one still showed 14 expired payments, because [the resumed node stayed unresponsive](paused_server_stays_unresponsive.md).

**Test.** `CopyReplayerTest`. The script failed before and passes now.

**Cost.** Escrow returns later during such a hold, and by up to a report interval after a gateway is added or removed.
