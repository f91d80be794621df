# A revoked signing key voided the claims of a restore

`revocation_voids_restore_claim` was found by an independent model, testing restores with key revocations. A sale with a receipt under a lost allowance was
neither listed nor paid.

**Cause.** The gateway refused evidence under a revoked key, and phones keep that refusal.

**Fix.** If the evidence verifies but for the revocation, the payer's shard checks that the wallet's current key has signed the payment, and lists a held
write (`HoldClaim`, entry format 5). The operator's approval files the claim.

**Other options.** Filing it at once would let the key's thief make the bank cover any amount that an accomplice signs. Holding it without the payer's key
would let the thief list claims against every customer. So a payment under another key stays refused: no trusted signature connects it to its payer.

**Test.** `RestoredBankTest.synchronize_lostReceiptUnderARevokedKey_*` and `ClaimsTest.holdClaim_*` failed with the fix disabled. The reproduction failed
before. It passes with the one step that a held write needs, `claims pay WRITE`.

**Cost.** A review for each such payment. The key's thief can fill the list with claims against a wallet of their own.

[A later fix](held_claim_refused_before_registration.md) moved the check of the payer's key to the approval.
