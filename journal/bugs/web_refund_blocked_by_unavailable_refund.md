# Open: unavailable refunds hold up a web wallet's other writes

`web_refund_blocked_by_unavailable_refund`. Found by an independent model, testing the last fixes of 0.7.0.

**Symptom.** With a current statement, a refund to a shard that was down kept one between healthy shards unsent for over 50 s. With refunds
queued for five such shards, a load took 49 s instead of 6 s (`web_refunds_to_several_shards_delay_load`).

**Cause.** Refunds are tried singly only while the statement is unavailable, and a load waits for the next synchronization.

**Fix.** Not attempted.

**Test.** The two `todo` tests in `known-issues.test.js`.
