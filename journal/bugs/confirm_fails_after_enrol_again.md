# A payer refused the acknowledgement of a seller with a new key

`confirm_fails_after_enrol_again`. Found by an independent model, testing the wallet command of 0.7.0 before its release.

**Symptom.** After a request, its payment, `bank replace-key` and `enrol --again`, the seller saw "paid", but the payer's `confirm` failed
with "the payee did not sign this acknowledgement". No money was lost. The web wallet did the same.

**Cause.** The seller signed with her current key, and the payer verifies with the key of the request.

**Fix.** Both wallets keep the key that the latest enrolment replaced, and use it only to acknowledge its own requests. The bank no
longer accepts it. Sending the new certificate with the acknowledgement would need a message that no released payer reads.

**Test.** The scenario "a seller with a new key acknowledges the payment of an earlier request". The reproduction failed before and passes.

**Cost.** The file `former.key`. An app passes that key itself. A request from two keys ago still gets an acknowledgement that does not verify.
