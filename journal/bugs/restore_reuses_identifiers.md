# A restore reused identifiers, and long cursors broke

`restore_reuses_identifiers` is three limits that an independent model collected from this journal ([order](../restore-order.md), [check](../independent-check.md)).

| Fault | Cause | Fix | Test, which failed with the fix disabled |
|---|---|---|---|
| An export across a restore could mix two ledgers | Snapshot epochs were restored with the ledger | They continue from the time of the restore in milliseconds | `RestoreTest.restore_lostSnapshot_skipsItsEpoch` |
| A lost shard that was added again reused feed positions | Only the restore skipped positions | `add-shards` on a restored cluster sends `SetFeedStart` (entry format 5) | `RestoreTest.setFeedStart_*` |
| Beyond about 235 shards, `cursor` and `until` got 414 | A position has 16 digits after a restore | The bank listener accepts a request line of 40 KiB | `ListenersTest.bankListener_twoCursors*` |

**`long_cursor_exceeds_request_line`.** The public listener had kept 8 KiB, so in a restored cluster of more than about 475 shards, a phone's
`GET .../statement` got 414. Raising the limit for all would have halved every gateway's connections, because each anonymous one can hold its request line.
It now grows with the cluster's shards, from 211 on, and the connection limit falls in proportion at the gateway's start; that is the cost. The test is
`ListenersTest.publicListener_twoCursors*`, whose first request shows the former limit.
