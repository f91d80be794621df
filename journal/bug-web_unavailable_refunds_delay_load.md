# Refunds to an unavailable shard delay a web wallet's load (open)

`web_unavailable_refunds_delay_load`. Found by an independent model, testing [the repair of refunds during an outage](bug-unanswered_refund_blocks_load.md). It was seen once, and not repeated.

**Symptom.** With 12 queued refunds to payers on a shard that was down, a load took 65 s. Without them it took 5 s.

**Cause**, by the code. While the statement is unavailable, a synchronization tries each new refund in turn, and each waits for a timeout of the gateway. A load waits for the next synchronization.

**Fix.** None was attempted. The repair stays, because before it no refund at all went out during such an outage.

**Test.** None.

**Cost.** About 5 s for each such refund in each synchronization, until the shard returns.
