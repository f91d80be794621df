# An open order could not be paid after a revocation

`order_keeps_revoked_request`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** `request --order` returned the stored request, which the payer refused.

**Cause.** Its certificate was not compared with the current keys.

**Fix.** A request under a revoked bank key or a replaced wallet key is cancelled, and the order gets a new one, as after a decline. A
payment for the old request is refunded. In the web wallet the seller cancels the sale and starts another.

**Test.** `OrderTest.requestPayment_orderOpenDuringRevocation_canBePaid` failed before the fix.

**Cost.** None.
