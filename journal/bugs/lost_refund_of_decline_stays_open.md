# The lost refund of a declined payment stayed open

`lost_refund_of_decline_stays_open`. Found by an independent model, testing the wallets against a restore of the bank.

**Symptom.** A restore lost a declined payment and its refund. The seller repeated the refund, which stayed an open write, so `claims pay --all` kept exiting with 1. No money was lost.

**Cause.** The payment is declined again after the restore, so neither phone uploads it, and the refund waited for it for ever.

**Fix.** Both wallets repeat such a refund only once the statement has its payment. A wallet whose key the bank refuses cannot read the statement, and repeats it in any case.

**Two gaps of the fix**, from an independent model that tested it:

- `owner_refund_of_decline_stays_open`: the owner's Java wallet has no record of a till's payment, and repeated that till's refund. Waiting with every such refund was rejected, because the bank would no longer list the refunds of ordinary sales.
  The id of a due refund now starts with 4 bytes of the payment's id, and only such a refund waits. At first that missed the refund that the owner sends on a till's report (`owner_manual_refund_of_decline_stays_open`), so the Java wallet now reads the reports before it refunds another device's sale.
  It also looked for the decline before it had read the statement (`unsynchronized_refund_of_decline_stays_open`; `*_cancelledSaleThatOnlyTheStatementHas_*` failed before).
  One from a till of 0.6.0, or with an id that the app chose, is still repeated at once; the operator cancels it if its payment does not return.
- `web_lost_decline_blocks_removal`: the waiting refund counted as unpaid, so the wallet could not be removed. It no longer counts, and has no notice.

**Test.** `*_restoreLosesADeclinedPaymentAndItsRefund_*` in `EpochRecoveryTest` and `restored-database.test.js` failed without the fix. So did that JavaScript test's removal, and
`EpochRecoveryTest.*AnotherDevicesDeclineAndRefund_*`, without those of the gaps.

**Cost.** If a relay settles the payment again, its refund follows at the seller's next synchronization, and is not listed at the bank before. The payer's amount returns with his escrow.
