# One late packet stopped a phone while any gateway was down

`late_packet_stops_web_wallet`, `late_packet_stops_java_wallet` and `late_packets_block_carrier`. An independent model, testing the wallets, gave a phone one packet whose upload deadline had passed during a gateway's outage. Its synchronizations, web loads and refunds failed as `overloaded` until that gateway returned. A carrier with 256 such packets never sent the valid ones behind them. No release had this bug.

**Cause.** A withheld packet was answered with a `Retry-After` of 2, which means overload. A request of only such packets got 429, and every client ends its call on that.

**Fix.** It gets `retry` with 0, on which clients keep the packet and go on, also those of 0.6.0.

**Test.** `PacketPipelineTest.uploadPackets_shardWithholdsOne_answersRetryAndKeepsNothing`. The three scripts failed before and pass now.
