# Slow or blocked disk writes were not measured

`leader_with_blocked_writes_stalls_shard` and `slow_writes_prevent_commits`. An independent model, testing replication with disk faults, delayed `write` instead of `fsync`. A leader with blocked writes refused every proposal after 4,096 entries and kept leading. With 3.5 s per write on all members, nothing committed. `status` said healthy in both cases.

**Cause.** The log uses direct I/O, so a slow disk delays the write, but only the fsync was timed. Both the handover and the append timeout depend on that measurement.

**Fix.** An append or a vote is timed as one operation, with its segment creation, writes and fsync. Truncations stay untimed, because a fast one would erase the measurement of a slow disk. They, and causes not yet known, are covered by the [progress rule](large_frames_dropped_stall_shard.md).

**Test.** `SyncTimerTest`.

**Reproduction.** Both failed on 0.6.0, and pass with the fix.

**Cost.** None. The reported fsync duration now includes the write.
