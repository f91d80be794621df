# The owner was not told of a refund that only she can make (partly open)

`web_owner_counts_cancelled_till_sale`

**Found by.** An independent model, testing release 0.6.0 in Chromium. Its report has steps and no script.

**Symptom.** A till without the right to refund cancelled a paid sale of 9.00 and sold 0.90. The owner's phone showed takings of
9.90, and nobody refunded the customer.

**Cause.** A decline exists only on the device that made it. The bank has no record of it, so the statement shows an ordinary
sale.

**Fix.** The till shows a red notice for each such payment until it is refunded, with a code that the owner scans or pastes. It
opens that refund for her to confirm, so it needs no signature. Until then her phone still counts the sale: that part is open. It
needs a ledger command that records a device's decline, and a statement field that older phones ignore; that was not built.
Letting the till refund declined payments was rejected, because the bank cannot verify a decline, and the till could then refund
any sale.

**Test.** `WebWalletMerchantTest.cancelledSale_onATillWithoutRefunds_isPassedToTheOwner`. The open part is
`computeTakings_saleCancelledOnATillWithoutRefunds_isNotInTheOwnersTotal`, marked `todo`, which gets 990 for 90.

**Cost.** A new code, `OFFPAY-REFUND:` and the payment id, which only the web wallet reads.
