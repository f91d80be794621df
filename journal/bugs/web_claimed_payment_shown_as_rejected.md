# A payment read "No money has moved" and was then charged

`web_claimed_payment_shown_as_rejected`

**Found by.** An independent model, testing release 0.6.0 in Chromium. Its report has steps and no script.

**Symptom.** A restore lost an allowance. The customer read "Rejected", while the seller's phone filed a claim that the bank later
paid from his balance.

**Cause.** A phone recognized a claim only if it held the evidence itself.

**Fix.** `isClaimable` also covers a payer whose own payment is `forged` or `unknown_payee`, and a seller who knew the payment
only from the statement. They read "May be claimed", and the home screen shows the amount. "Claimed" was rejected for them,
because they cannot know whether the other phone has filed it. For the same reason the label has no end: a claim with a receipt
can be filed at any time, so "Rejected" could again become false. The text says that the bank may pay, not that it will.

**Test.** `WebWalletRestoreTest.restore_losesTheAllowance_salesBecomeClaimsThatTheBankPays`.

**Cost.** None in formats or availability.
