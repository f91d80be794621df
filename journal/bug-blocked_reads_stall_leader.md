# A leader whose reads hung kept its leadership

`blocked_reads_stall_leader`. An independent model, testing replication, blocked the leader's reads of its archive and uploaded copies of old payments. No new payment of the shard settled for over 60 s, and `status` named only the gateway.

**Cause.** The lookup of a copy never finished. The gateway resent that call to the same leader, and spooled everything else until it had an answer. The leader still committed its ticks, so neither the fsync timer nor the progress watchdog fired.

**Fix.** A replica times its lookups and queries from their submission. While one is older than 5 s, it is avoided with the cause `reads`: it hands over, and accepts no leadership. At first statements and the feed were not timed, and the same model found that they then failed without end while `status` was healthy (`blocked_statement_reads_keep_leader`). They now have 15 s. Audits are not timed, because they may rightly take minutes.

**Tests.** `ReadWatchdogTest`, and `SlowMemberTest.leader_commitsButItsReadsStall_*`, which fails without the handover. Both reproductions pass now. No CI test blocks a real read.

**Cost.** A leader whose lookups queue for 5 s under overload also hands over, if another member accepts.
