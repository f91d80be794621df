# A till that repeated its enrolment lost sight of its sales

`till_misses_refund_after_restore`. Found by an independent model, testing restores with the wallet command of 0.7.0 before its release.

**Symptom.** A restore lost a till's enrolment. After `enrol --again` its earlier sales were on no statement of its own, and a cancelled one was
never refunded. The web wallet did the same, also in 0.6.0.

**Cause.** The fix of `enrol_again_reinstates_copied_key` gave every enrolment a new key. A device's statement is selected by the id of its key.

**Fix.** An added device first offers its present key. The bank refuses a key that any device of the wallet has had, so a revoked
till still gets a new one, provided that the operator has repeated that device's registration after a restore.

**Test.** `enrolWallet_tillAfterARestore_refundsItsCancelledSale`. The reproduction, which uses the command, failed before and passes.

**Cost.** One refused request when a revoked till enrols again.
