# A member with a slow disk blocked a recovery

`slow_member_blocks_recovery`. An independent model, testing replication, rebooted a node beside a follower whose fsync took 4 s. The node never recovered, and payments exceeded 30 s.

**Cause.** A member flushes its log before it answers, and every query timed out after 3 s.

**Fix.** After an incomplete round, the timeout is 20 s. The first round keeps 3 s, so that a new member, which needs only a majority, does not wait long for a hung one. The query of a plain restart needs no flush.

**Test.** `RestartTest`. The reproduction fails on 0.6.0 and passes now.

**Cost.** Beside a hung disk, an override can take 20 s longer. A member that cannot flush within 20 s counts as down.
