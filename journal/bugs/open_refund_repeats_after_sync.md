# An open refund was paid twice

`open_refund_repeats_after_sync`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** A refund got `write_open` after a restore, a synchronization completed it, and its repetition paid again.

**Cause.** `EpochRecovery` completed it without a record that its caller had had no answer.

**Fix.** `write_open` now adds the refund to the [unreported answers](refund_repeats_after_other_write.md), so it no longer matters
which path completes it.

**Test.** `EpochRecoveryTest.refundPayment_openThenCompletedBySynchronization_isNotPaidAgain` left the seller 40 instead of 70 before the
fix. It was first written as a shared scenario, but the web wallet queues an open refund instead of failing.

**Cost.** None.
