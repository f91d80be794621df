# A hung disk blocked revocations

`hung_gateway_disk_blocks_documents`. Found by an independent model, testing untried leads.

**Symptom.** A gateway whose fsync hung ignored a revocation and a new policy.

**Cause.** The cache was written before publishing, on the only document thread.

**Fix.** Caches are written and scrubbed on their own thread. A version waits at most 1 s for its write.

**Attempts and alternatives.** Not waiting at all would let an operator's command exit before its cache is written.

**Test.** `DocumentWatcherTest.refresh_cacheWriteNeverFinishes_*`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** One thread a process.
