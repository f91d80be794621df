# One payment stopped a web wallet's synchronization

`payment_time_blocks_web_sync`. Found by an independent model, testing the web wallet of 0.6.0 in Chromium.

**Symptom.** After a payment of 0.01 with a time below -2^53, the seller's statement cursor never advanced, and no refund was sent.

**Cause.** The bank settles any `created_at` up to the expiry. The web wallet refused integers beyond 53 bits. The bank bounds the other
integers of a settled payment.

**Fix.** The field stays a `bigint` if it does not fit, so the id and the signature still match. Skipping the entry would have hidden money,
and a new range check at the bank would not heal settled payments.

**Test.** `decodePayment_timeBeyond53Bits_encodesToTheSameBytes` in `vectors.test.js` failed before the fix. The reproduction in Chromium
now passes.

**Cost.** None.
