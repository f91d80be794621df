# A packet in memory held expiry on every shard

`refused_in_memory_holds_other_shards`. Found by an independent model, testing the fix that keeps refused packets in memory while the spool fails. No release had this bug.

**Symptom.** With one shard down and a read-only spool, one refused packet held escrow on a healthy shard for the whole outage.

**Cause.** A gateway reported its oldest upload to every shard, whatever that upload waited for.

**First fix.** Refused packets were discarded after 4 minutes. That lost them, still held the other shards for 4 minutes, and left the hold
of a hang-up's packet without a limit.

**Fix.** An answered upload holds only the shards that its packets in memory wait for, and those without a limit. A packet whose shard is unknown holds
all of them: for 4 minutes if it was refused, as in the spool. No packet is discarded for its age.

**Test.** `PacketPipelineTest.uploadPackets_spoolCannotWriteForFiveMinutes_*`, for a refused and a disconnected sender, failed before. The script got its escrow back
240 s after the upload with the first fix, and after 8 s with this one.

**Cost.** A report reads all uploads in memory.
