# A follower with a snapshot ahead of its leader's position accepted no append

`leader_crash_during_snapshot_load` and `repaired_follower_never_rejoins`. An independent model, testing crashes and repairs, saw a shard with two connected replicas commit nothing for over 9 minutes.

**Cause.** The follower had loaded a snapshot from an earlier leader or from a repair. SOFAJRaft rejects an append that starts in the compacted log, and its leader then only lowers `nextIndex`. The loop ended with the leader's next snapshot.

**Fix.** `AppendTrimmer` drops the entries that the follower's snapshot covers, and passes on the rest.

**A wrong first design** took every covered entry for a match, since the snapshot is committed. But a repair can supply a snapshot from a term that the follower has not seen, and a deposed leader could then commit a conflicting entry with that acknowledgement. Entries are therefore dropped only if the leader's term is at least the snapshot's and theirs is at most that.

**Tests.** `RepairTest.start_repairSuppliesASnapshotAheadOfTheLeaders_acceptsAppends` and `AppendTrimmerTest`.

**Reproduction.** Both failed on 0.6.0, and pass with the fix.

**Cost.** The leader still sends the covered entries once.
