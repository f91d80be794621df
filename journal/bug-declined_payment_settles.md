# A declined payment can settle

`declined_payment_settles`. Found by an independent model, reading the manual and journal of 0.6.0.

**Symptom.** The payer uploads a payment whose decline he never scanned. The money returns only when the seller's phone synchronizes.

**Why it stays open.** The last offline message can always be lost, so only the seller's phone knows its decision. Settling only with her
acceptance would break the promise that a payer's or carrier's upload alone settles a payment.

**Test.** The expected failure `declined_payment_settles` in `tools/known-issues`.
