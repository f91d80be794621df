# The lost refund of a declined payment stayed open

`lost_refund_of_decline_stays_open`. Found by an independent model, testing the wallets against a restore of the bank.

**Symptom.** A restore lost a declined payment and its refund. The seller repeated the refund, which stayed an open write, so `claims pay --all` kept exiting with 1. No money was lost.

**Cause.** The payment is declined again after the restore, so neither phone uploads it, and the refund waited for it for ever.

**Fix.** Both wallets repeat such a refund only once the statement has its payment. A wallet whose key the bank refuses cannot read the statement, and repeats it in any case.

**Test.** `*_restoreLosesADeclinedPaymentAndItsRefund_*` in `EpochRecoveryTest` and `restored-database.test.js` failed without the fix.

**Cost.** If a relay settles the payment again, its refund follows at the seller's next synchronization, and is not listed at the bank before. The payer's amount returns with his escrow.
