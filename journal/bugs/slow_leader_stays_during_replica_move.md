# A leader could not hand over while a new member caught up

`slow_leader_stays_during_replica_move`. An independent model, testing replication, stalled the leader's fsyncs during a replica move. The leader was reported as avoided but stayed, and its shard stopped after 4,096 entries.

**Cause.** SOFAJRaft refuses a transfer during a membership change, which includes the new member's whole download. The refusal was ignored.

**Fix.** A handover first cancels a change that is not in the log yet, as the library itself does when it steps down. The next leader starts it again. A return to the preferred leader cancels nothing.

**Test.** `SlowMemberTest.leader_slowWhileANewMemberDownloads_handsOver`.

**Reproduction.** It failed on 0.6.0, and passes with the fix.

**Cost.** The new member downloads again whatever the two leaders' snapshots do not share.
