# A crash loses packets that were answered as in progress (open)

`accepted_datagram_lost_in_gateway_crash`. An independent model, testing packet ownership, killed a gateway 1 s after it had answered a datagram with `retry` and 0 s. Its 3 payments did not settle. The phone has no verdict, and still holds them.

**Cause.** Such packets are spooled only when their shard call fails, after 2 to 8 s.

**Why it is open.** No fix was attempted. Spooling them at the answer would put every datagram of an election into `unopened`, whose size closes new connections. They need to go to their shard's partition, which the upload does not know until the call ends.
