# A key rotation applied a restore from before the enrolment

`old_epoch_reopens_history`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** A seller's settled history became pending, and her payer limit declined a valid payment.

**Cause.** A first enrolment stored the restore epochs without marking them as applied.

**Fix.** Before new keys are merged, the epochs in the stored keys are marked as applied. Every other path applies an epoch in the
transaction that stores it, so this also repairs existing stores, which marking at the enrolment would not.

**Test.** `EpochRecoveryTest.addKeys_enrolledAfterRestore_keepsItsHistorySettled` failed before the fix.

**Cost.** None.
