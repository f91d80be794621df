# A compensation left the payer active

`compensation_without_rejection`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** Double spends that were never uploaded were compensated without a proof or a block.

**Cause.** The gateway inferred the rejection from reads, and ignored the payee address.

**Fix.** It verifies the address, and submits the payment to the payer's shard before paying.

**Attempts and alternatives.** `RestoreModelTest` then failed: a restore with outdated offline keys loses address keys. A restored bank
therefore requires only that the payee exists; the payer is blocked either way.

**Test.** `FinalAnswersTest.compensate_*`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** One more log entry for a compensation.
