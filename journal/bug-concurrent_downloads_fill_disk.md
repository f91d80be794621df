# Concurrent snapshot downloads filled a volume

`concurrent_downloads_fill_disk`. An independent model, testing replication on a small volume, saw three replicas download at once and fail with ENOSPC. Their partial files then made every attempt fail the free-space check, silently.

**Cause.** Each download checked the free space alone, and nothing deleted a partial download.

**Fix.** A download reserves its remaining bytes on its volume. One that does not fit although no other is running deletes its partial files. The refusal is logged and shown in `status`. One download at a time was rejected, because a stalled source would block the node's other shards.

**Tests.** `SnapshotDownloadTest`, for the reservation and the refusal. The reproduction usually passes on 0.6.0 too, so it is no evidence for the fix.

**Cost.** On a tight volume, replicas catch up in turn.
