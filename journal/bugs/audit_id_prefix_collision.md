# Colliding id prefixes failed the audit

`audit_id_prefix_collision`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** Two unloads whose ids shared 64 bits made `audit --full` fail.

**Cause.** The audit identified payments by bits that the payer can choose.

**Fix.** It uses 64 bits of a hash with a random salt.

**Attempts and alternatives.** Keeping 128 bits would enlarge the temporary file, and a collision would still be computable.

**Test.** `FeedReplayTest.checkRefunds_idSharesOnlyAPrefix*`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** One hash for each payment.
