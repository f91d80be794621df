# A refund to an unreachable payer stopped the seller's loads

`unanswered_refund_blocks_load`. Found by an independent model, testing the wallet command while a shard was down.

**Symptom.** After one refund failed with `unavailable`, `load` and `unload` failed too, although the seller's own shard was healthy.

**Cause.** The Java wallet stores one unanswered write, and finishes it before any other. A refund has an id, so it needs no such order. The web wallet queues refunds separately.

**Fix.** If another write finds the refund still unavailable, it moves it to a table of deferred refunds. The refund's retry and each synchronization send it from there under its id.
Reusing the table of refunds that a restore has lost was rejected: those are sent as `repeated`, which keeps a refused refund open at the bank.

The web wallet had the opposite fault (`web_refund_waits_for_other_shard`, from another model): it sent refunds only after the statement, which needs every shard. If that is unavailable, it now tries each new refund on its own.

**Test.** `DeferredRefundTest`, and `*_unavailableStatementAndOnePayer_*` in `restored-database.test.js`, failed without the fixes.

**Cost.** A new table in the store, without a migration. The first write after the refund waits for one more attempt of it. A load can take the balance that a deferred refund needs; the synchronization then reports its refusal.
