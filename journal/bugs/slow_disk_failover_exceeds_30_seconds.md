# A failover on very slow disks took over 30 s

`slow_disk_failover_exceeds_30_seconds`. Found by an independent model, testing the core on a development build of 0.7.0.

**Symptom.** With fsyncs of 3 s on every node and the leader killed, the next payment settled after 36 to 41 s.

**Cause.** The first guess was the second fsync of each append, for `tail`, which cannot go: it tells a damaged end of the log from a torn write.
The logs showed avoidable waits instead. An empty entry each second kept every disk busy, so the election began behind one or two appends of 6 s.
The new leader's first, empty entry then took 6 s before the payment's could start. And a voter synced its new term and its vote separately.

**Fix.** While fsyncs take a second or more, an empty entry waits until none is in flight, and at the start of a term for 2 s.
A new term is stored with a vote for no real node, so a restart cannot vote in that term, and the real vote needs no write.
Storing the candidate's id early was rejected: after a restart, the library would grant its repeated request without comparing the logs.

| Build | Seconds until the payment settled, on a busy machine |
|---|---|
| Before | 39.6 |
| Fewer empty entries | 24.5 |
| Also one fsync for a vote; killed 0, 2.5 and 5 s after a payment | 22.6, 22.5, 22.5 |

**Tests.** `ProposerTest.requestOptionalTick_*`, `VoteStoreTest.setVotedFor_*`, and the regression script, by name.

**Cost.** An entry advances expiry by at most 2 s, so an idle shard's expiry lags while its disks are that slow. A restarted replica never votes in the term that it had reached.
A failover still takes seven fsyncs or more, so it misses 30 s from about 4 s for each.
