# A claim under a revoked key was refused before its payer was registered

`held_claim_refused_before_registration` was found by an independent model, testing the fixes of restores. After a restore and the revocation of the
signing key, a seller filed a claim before the bank had repeated its payer's registration. It got a final 422, and was never listed or paid.

**Cause.** Such a claim was held only if the payer's current key had signed the payment, and every refusal is final.

**Fix.** In the recovery period the claim is held under any key, on shard 0 if the payer's shard is missing. The operator's approval checks the key
(`CheckPayerKey`), and the write stays listed until the wallet has had it. A replaced key counts, as it does for an allowance that survived.

Reading found one more refusal of this kind: a receipt whose serial another payment had taken since the restore. It is now held too, and its approval files
it as owed by the bank.

**Limit.** If the payer's key never returns, only the revoked key connects it to the wallet. The thief of that key can send the same bytes against any
customer, so the claim stays listed and is not paid. The bank can vouch for the key, which the error names, with a key replacement.

**Test.** Two `ClaimsTest.holdClaim_*` tests and `RestoredBankTest.synchronize_claimUnderARevokedKey*` failed with the fix disabled. The reproduction
failed before and passes.

**Cost.** One query in entry format 5. During the recovery period the key's thief can list claims against any wallet, though none can be paid.

**A gap,** `skipped_key_blocks_held_claim`, was found by another independent model, testing this fix. If two lost key replacements were repeated in reverse order, the
earlier key never entered the wallet's history, and its claim could not be paid. A restored shard now records the key of an obsolete replacement, in one row that only this check reads.
`ClaimsTest.checkPayerKey_*` failed without that. The reproduction was reported to fail before, and passes.

**`obsolete_enrolment_blocks_held_claim`,** found by a third model: an enrolment that is repeated after its lockout is refused, and records no key, although the error advised it. It must not: the
locked-out phone holds that code, and can send it with any key. So the error and the manual now name the step by which the bank vouches for the key. The reproduction passes only with that step.
