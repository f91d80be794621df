# A node on its former host voted without a recovery

`stale_recovery_record_loses_receipts`. An independent model, testing replication, moved a node to another host and back. With one member behind and one down, the old disk won an election, and 10 receipts and a deposit vanished.

**Cause.** A replica trusted any disk that was not behind its recovery record. On a former host both are outdated together.

**Fix.** Every recovery announces a higher incarnation to all members in its second round. A restarting replica resumes only once a majority has answered and none knows a later one. Members exchange the numbers with each state query and keep them in tmpfs. Persisting them, the first design, would add two fsyncs to each answer and is unnecessary: a rebooted member recovers from all others anyway. Random ids were rejected, because a member that missed a recovery would then object to the current incarnation.

**Test.** `RestartTest`. The reproduction fails on 0.6.0 and passes now.

**Cost.** A restart takes one more round trip, and a replica without a reachable majority stays `recovering`. The state query has trailing fields, which 0.6.0 ignores; its nodes detect nothing. A former host from when the shard had one member asks nobody, and is not detected before the other members reach it.
