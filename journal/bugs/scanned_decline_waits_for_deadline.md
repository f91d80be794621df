# A customer who scanned a decline waited 14 days

Found by an independent model, testing 0.7.0 in Chromium. Both wallets had it.

**Symptom.** A customer who scanned "Not paid" got his money back at the upload deadline. One who skipped the scan uploaded the payment, and was
refunded at the seller's next synchronization. If she had synchronized first, he waited for a further one.

**Cause.** Nobody uploaded a declined payment, and only a settled one can be refunded.

| Option | Result |
|---|---|
| The payer uploads it despite the decline | He loses the money if the seller's phone never connects. |
| The ledger stores a refund ahead of its payment | A new command and table. The amount still stays in escrow unless someone uploads. |
| The seller uploads it, and refunds it in the same synchronization | Chosen. No change to the protocol or the ledger, and released payers gain too. |

**Fix.** A seller keeps the packet of a declined payment that passes every check of the payment itself, so never of a double spend, which could
displace another seller's receipt. She uploads it only after reading the whole statement, which shows that every shard is up, and only if the device
may refund. No relay gets it, because it would then settle while she is offline. At first a frozen seller uploaded it too, and kept the money of a
customer who had scanned "Not paid". So the balance now says `frozen`, and she reads it before such an upload.

**Test.** The shared scenarios "a decline is refunded if the seller synchronizes first", "a scanned decline is not uploaded by the customer", "a frozen seller does not upload a decline" and
"a declined double spend is not uploaded", and `WebWalletMerchantTest.decline_scannedOrNot_costsTheCustomerNothing`.

**Cost.** Both statements list the payment and its refund. If the refund fails after the upload, as for a seller who is frozen in between, it stays due like that of any
declined payment that settled, whereas 0.7.0 returned the amount at the deadline. A payment declined by a till that may not refund, or as
expired or denied, still waits for the deadline.
