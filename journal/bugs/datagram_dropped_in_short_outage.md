# Packets that were answered as in progress were dropped

`datagram_dropped_in_short_outage`, `sigterm_drops_datagram_packets`. Independent models, testing histories and the gateway, lost 9 of 10 datagram packets in an outage of 4 s, and 30 of 30 at SIGTERM.

**Cause.** A datagram is answered after 0.7 s, and its sender always counted as connected. Its shard was declared unavailable after 2 s, when nobody owned the packets any more.

**Fix.** The upload outlives its answer. It holds expiry, spools what is deferred later, and spools everything at SIGTERM. A packet that was accepted in this way cannot be shed, so for 30 s after an overload the answer is a refusal instead.

**Tests.** `PacketPipelineTest.submitUpload_shardFailsAfterAnswerInProgress_holdsExpiryAndSettles` and `close_packetsOfConnectedSenderInProgress_settleAfterRestart`. Both scripts failed before and pass now.

**Cost.** A request keeps its part of the byte budget until its slowest shard answers or fails.
