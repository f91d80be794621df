# A cancelled sale that came as a claim was kept

`claim_for_cancelled_sale_is_kept` was found by an independent model, testing the phones. The seller's balance rose by 30.00, but her phone neither
listed nor refunded the payment.

**Cause.** The statement entry of a claim had only the payment id, and the phone ignored one that it had not stored.

**Fix.** The gateway reads the signed payment from the payer's claims, and adds it to the payee's entry. The phone then treats it as any unscanned
payment, and `wallet refund` finds it. This covers payouts of earlier releases too.

**Test.** `RestoredBankTest.synchronize_unscannedPayment*` failed with the fix disabled. The reproduction was reported to fail on 0.6.0, and passed in
one run with the fix.

**Cost.** In a restored ledger, a page with compensations takes at least one more read for each of their payers; not measured.
