# Copies in answered datagrams escaped the byte budget

`answered_copies_exhaust_gateway_heap`. An independent model, testing release 0.6.0, sent a copy storm while a shard stalled. Requests held 167 of 384 MiB while the budget read 0.

**Cause.** The lease ended with the answer, but each copy stayed linked to its undecided task.

**Fix.** That of [dropped datagram packets](datagram_dropped_in_short_outage.md): the upload takes its own lease when it answers.

**Tests.** `PacketPipelineTest.submitUpload_shardFailsAfterAnswerInProgress_holdsExpiryAndSettles` checks the lease. The script failed before and passes now.

**Cost.** Such a storm now gets refusals.
