# A late payment settled through its second copy, or under a new leader

`late_payment_settles_from_node_copy`. An independent model, testing the second copies, uploaded a payment 8 s after its upload deadline while another gateway was down, and again during a short outage of its shard. It got `pending`, and then a receipt. It also settled if the leader was killed while the phone retried. The escrow was still there, so no money was created; release 0.6.0 settled every late payment during a hold.

**Cause.** The leader judged each payment by its gateway's latest backlog report. A copy had no time of receipt, so its replay lowered that report to an unknown age. A new leader had no report at all.

**Fix.** Reports no longer decide this. The leader answers every new payment past its deadline with that deadline, and also counts its wall clock, since its confirmed time is stale after an outage. The gateway compares the deadline with the packet's own time of receipt, which a copy now carries. It releases a late packet, and submits any other again in a call that cannot be withheld, as those of 0.6.0 are.

This also ended `copies_replay_one_shard_at_a_time`, which another model found: each copy file had waited 3 s for its report, so 32 shards took 48 to 56 s. They now take 1 s.

A spool file at first had only the time of its oldest packet, so a late payment settled if it shared a file with a timely one, as an independent model noted. The gateway now remembers the times within a file to about a second, and replays it in those segments (`SpoolReceiptTimeTest`). A damaged or partly replayed file has one time again.

A feature check then saw late payments settle at a gateway that had just started, while their phones kept retrying. They arrived before the shard's first answer to a report, and so had no time. That answer now dates the 5 s before it, unless the wall clock shows a suspension, and a withheld payment is repeated until it arrives (`PacketPipelineTest.uploadPackets_latePacketPrecedesFirstAnswerToAReport_isWithheld`). That check (`run_features.py --seed 1`) had 120 late settlements before and none in one run after; a small script with one shard did not show the race. A pause of the machine in those seconds that no clock shows would make a timely packet look late.

**Rejected on paper.** Reporting the copy's time would still admit the gateway's other late packets. A time in each payment needs a request that 0.6.0 nodes cannot parse. The gateway cannot judge alone, because a packet does not hold its deadline.

**What remained.** A packet from the spool of an earlier process had no time, and counted as timely. That was [fixed later](late_payment_settles_after_gateway_restart.md). In an independent overload run, 233 refused payments that were 2 to 4 s late had settled after their gateways were restarted.

**Tests.** `PacketPipelineTest.replayCopies_receivedBeforeAndAfterDeadline_settlesOnlyTheTimelyOne`, `SettlementTest.screenPayments_deadlinePassedSinceLatestEntry_withholdsOnlyNewPayments`. The script failed before with the outage and with the killed leader, and passes now with both and with a restarted gateway.

**Cost.** A timely payment that is decided after its deadline takes a second round trip. A copy has 8 bytes more.
