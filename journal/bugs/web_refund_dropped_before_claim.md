# The web wallet cancelled a refund of a sale that was then paid as a claim

`web_refund_dropped_before_claim`. Found by an independent model, testing restores with the web wallet in Chromium.

**Symptom.** A refund of an unscanned sale was queued offline. A restore lost the allowance, and the wallet said "The sale did not settle".
The payer's claim was then paid, and she stayed 8.00 short.

**Cause.** A refund waited only for a claim that this phone had filed, but the evidence was on the payer's.

**Fix.** It waits whenever the sale may be claimed. The Java wallet queues no refunds.

**Test.** `queueRefund_unscannedSaleThatBecomesAClaim_waitsAndIsPaid`.

**Cost.** If nobody files the claim, the refund stays queued.
