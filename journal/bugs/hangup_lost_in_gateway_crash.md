# A gateway crash lost the packets of a phone that had hung up

`hangup_lost_in_gateway_crash`. An independent model, testing recorded histories, killed a gateway 1 s after a hang-up. None of 10 packets settled.

**Cause.** Spooling began only when the upload completed, after 2 to 4.5 s.

**Fix.** The check that runs every 0.1 s spools a disconnected sender's packets while they are still in progress. They are then queued twice, so the scheduler looks them up in the cache again before it verifies them.

**Not fixable.** A crash can always fall between a read and its fsync. The phone then has no verdict, and keeps the packet.

**Tests.** `PacketPipelineTest.submitUpload_senderHasDisconnected_spoolsPacketsWhileInProgress`. The script failed before and passes now.

**Cost.** An fsync for each group of hang-ups that are undecided at a check.
