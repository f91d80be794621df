# Unavailable refunds hold up a web wallet's other writes

`web_refund_blocked_by_unavailable_refund`. Found by an independent model, testing the last fixes of 0.7.0.

**Symptom.** With a current statement, a refund to a shard that was down kept one between healthy shards unsent for over 50 s. With refunds
queued for five such shards, a load took 49 s instead of 6 s (`web_refunds_to_several_shards_delay_load`).

**Cause.** Refunds are tried singly only while the statement is unavailable, and a load waits for the next synchronization.

**Fix.** One loop sends all refunds, whether or not the statement is current. After a failure it finishes a load that was queued meanwhile, and
moves that shard's other refunds to the end. It skips them after the second failure. Sending each shard's refunds concurrently was rejected: they
would occupy the browser's few connections, and so delay the load too.

The Java wallet had the same fault: `synchronize` ended at the first due refund that failed. It now defers that one, and reports the failure last.

**Test.** `refunds.test.js`, and `DeferredRefundTest.synchronize_oneDueRefundUnavailable_*`.

**Cost.** A load can still wait for the one refund that is in flight. An unload waits for the whole synchronization.
