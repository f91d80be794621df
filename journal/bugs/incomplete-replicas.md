# Replicas that lack archive segments

All three were reproduced on a restored cluster whose backup was not mounted, in `LargeArchiveTest`.

| Fault | Cause | Fix |
|---|---|---|
| One claim on an old serial stopped its shard until the backup was mounted. | The leader read the serial's record before it proposed a held claim, but an ordinary claim and a compensation's exclusion decide their payment too. Every replica's `apply` then waited for the segment. | The leader reads the record before each of the three. |
| `/ready` answered 200 without the archive, so replacing one disk after another by that probe could delete a segment's last copy. | Readiness checked only that a replica had caught up. | It also requires that no byte is missing. A local cluster's start does not wait for that. |
| A caller that does not accept `Decision.DEFERRED` got it. | Before shared segments, only a lookup's timeout produced it, and such a caller has none. | Its batch is refused, and it retries. |
