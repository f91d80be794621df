# A crash lost packets that were answered as in progress

`accepted_datagram_lost_in_gateway_crash`. An independent model, testing packet ownership, killed a gateway 1 s after it had answered a datagram with `retry` and 0 s. Its 3 payments did not settle. The phone had no verdict, and still held them.

**Cause.** Such packets were spooled only when their shard call failed, after 2 to 8 s.

**Fix.** They are spooled at the answer. A verified packet goes to its shard's partition, because the size of `unopened` closes new connections, which an election must not do. Its replay joins the call in progress, so it is verified once.

**What remains.** A crash between the answer and that fsync, about 30 ms, still loses them. Waiting for it would make a datagram's answer depend on the disk.

**Test.** `PacketPipelineTest.submitUpload_answeredInProgress_isSpooledForItsShardBeforeTheCallEnds`. The script failed before and passes now.

**Cost.** A spool write for each such answer. These packets no longer get a second copy if the call then fails; only `pending` promises one.
