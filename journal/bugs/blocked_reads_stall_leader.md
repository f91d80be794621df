# A leader whose reads hung kept its leadership

`blocked_reads_stall_leader`. An independent model, testing replication, blocked the leader's reads of its archive and uploaded copies of old payments. No new payment of the shard settled for over 60 s, and `status` named only the gateway.

**Cause.** The lookup of a copy never finished. The gateway resent that call to the same leader, and spooled everything else until it had an answer. The leader still committed its ticks, so neither the fsync timer nor the progress watchdog fired.

**Fix.** A node times each single read of an archive or a table. While one has not returned after 5 s, its replicas are avoided with the cause `reads`: they hand over, and accept no leadership.

**Wrong attempts.** The first fix timed lookups and queries from their submission. The same model found two faults in it:

- `blocked_statement_reads_keep_leader`: statements and the feed were not timed, and failed without end while `status` was healthy.
- `slow_reads_rotate_leaders`: with reads of 10 ms on every node, a burst of 7,800 old copies made each leader in turn look stalled, and a new payment was `pending` after 40 s. A queue that advances is no stall.

Timing the reads themselves ends both, but an independent model then found `slow_reads_keep_leader`: a leader whose reads took 0.3 to 1 s stayed, and new payments waited for over 40 s. So a node also counts as stalled once reads of at least 0.2 s have filled 5 s without a gap. That lasts a minute, so that equally slow members each lead once and the last one stays. Comparing the members would be more exact, but a follower reads no archive, and would need probe reads.

**Tests.** `ReadWatchdogTest`, and `SlowMemberTest.leader_commitsButItsReadsStall_*`, which fails without the handover. The four reproductions pass now. No CI test blocks a real read.

**Cost.** Two clock readings and two map operations for each read, and for each row of a scan. Not measured.

**Limit.** A leader whose reads take less than 0.2 s stays, even if the others are faster. So does one whose slow reads are over 0.1 s apart, but a gap means that no lookup is queued: with reads of 1 s and gaps of 0.3 s,
20 new payments each settled within 0.1 s.

**Checked by mutation.** All three cases of `ReadWatchdogTest` fail with the timeout of a read, the end of a run at a gap and the hold of a minute taken out.
