# A declined payment can settle (open)

`declined_payment_settles`. Found by an independent model, reading the manual and journal of 0.6.0.

**Symptom.** The payer uploads a payment whose decline he never scanned. The money returns only when the seller's phone synchronizes.

**Proof that no fix exists.** Take two executions in which the payer shows his reply, scans no answer and uploads, while the seller's phone stays offline. She accepts in the first, and declines in the second.
The payer and the bank receive the same messages in both, so the bank acts alike. P2 requires that the first settles within 30 s, so the second does. More messages between the
phones only move the problem, because the last one can be lost. If instead the bank waited for her acceptance, a seller who loses her phone would lose every sale that a payer had uploaded. For the same reason, the bank
cannot refund before a message from her phone arrives, and never if that phone is destroyed first.

**What is fixed.** Whatever follows once either phone knows:

| Knowledge | Result |
|---|---|
| The payer has scanned the decline | He does not upload the payment. |
| The seller's phone synchronizes after the settlement | It refunds the payment, also if she [left the sale](web_abandoned_request_stays_payable.md) or the payment arrives [as a claim](claim_for_cancelled_sale_is_kept.md). |
| The seller's phone synchronizes before it | It [uploads the payment itself](scanned_decline_waits_for_deadline.md), and refunds it. |
| That phone is a till that may not refund | It [reports the payment](web_owner_counts_cancelled_till_sale.md), and the owner's phone shows it. |

**Test.** The expected failure `declined_payment_settles` in `tools/known-issues`, which passes if the seller synchronizes. Both wallets run the refunds in `phone/wallet-scenarios.txt`.

**Cost.** None.
