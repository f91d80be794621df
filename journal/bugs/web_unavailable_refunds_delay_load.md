# Refunds to an unavailable shard delay a web wallet's load

`web_unavailable_refunds_delay_load`. Found by an independent model, testing [the repair of refunds during an outage](unanswered_refund_blocks_load.md). It was seen once, and not repeated.

**Symptom.** With 12 queued refunds to payers on a shard that was down, a load took 65 s. Without them it took 5 s.

**Cause**, by the code. While the statement is unavailable, a synchronization tries each new refund in turn, and each waits for a timeout of the gateway. A load waits for the next synchronization.

**Fix.** A synchronization skips the remaining refunds to a shard that has failed twice.

**Test.** `synchronizeWallet_manyRefundsToAnUnavailableShard_*` in `restored-database.test.js`, which fails without the fix.

**Cost.** Two timeouts for each unavailable shard in each synchronization, until it returns.
