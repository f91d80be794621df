# A leader that committed nothing kept leading

`large_frames_dropped_stall_shard`. An independent model, testing replication through a proxy that stalls large packets, saw 200 payments stay `pending` while heartbeats, which use a second connection, kept the leader in office.

**Cause.** Every rule for a handover looked for one particular cause, and a transfer needs a follower with the whole log.

**Fix.** `ProgressWatchdog` counts the time in which a leader has proposals or unapplied entries and applies nothing. After 5 s, `status` reports it. If a majority of other members answers and one of them has every committed entry, the leader stops sending appends and defers its candidacy. The timeout grows with their disk latency, so that equally slow members do not replace each other in turn.

**Rejected.** Ending the term, as a recovery does, syncs the vote under the library's lock, which hangs if the disk is the cause. Stepping down unconditionally would cancel, every few seconds, the download of the only follower.

**Tests.** `SlowMemberTest.leader_onlyItsHeartbeatsArrive_isReplaced` and `leader_cannotCommitAndHasNoSuccessor_reportsTheStall`.

**Reproduction.** It failed on 0.6.0, and passes with the fix.

**Cost.** A stall of 5 s that all members share, other than one of their disks, causes a needless election.
