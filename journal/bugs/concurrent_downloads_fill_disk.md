# Concurrent snapshot downloads filled a volume

`concurrent_downloads_fill_disk`. An independent model, testing replication on a small volume, saw three replicas download at once and fail with ENOSPC. Their partial files then made every attempt fail the free-space check, silently.

**Cause.** Each download checked the free space alone, and nothing deleted a partial download.

**Fix.** A download reserves its remaining bytes on its volume. One that does not fit although no other is running deletes its partial files. The refusal is logged and shown in `status`. One download at a time was rejected, because a stalled source would block the node's other shards.

**Tests.** `SnapshotDownloadTest`, for the reservation and the refusal.

**Reproduction.** The first fix failed it: the last download left 4 MB free, and the replica could not restart beside its partial files. A failed write now deletes them. The reproduction also assumed that every shard fits, but they double while the node is down. Its replacement requires no ENOSPC, a true report of any shortage, and a catch-up once there is room. It fails on 0.6.0. With the fix, two shards caught up in turn, and the third reported that it needed 41 MB of the 37 MB free.

**Cost.** On a tight volume, replicas catch up in turn.
