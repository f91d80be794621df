# A refused `enrol --again` leaves its key for the next one

`staged_key_survives_failed_enrolment`. Found by an independent model, testing the fixes of the wallets.

**Symptom.** A copy of the directory that is made after the refusal has the key that a later enrolment uses.

**Cause.** `wallet.key.new` stays, so that an enrolment with a lost answer can be repeated.

**Why it stays open.** Not attempted yet. The staged key could be bound to the enrolment code.

**Test.** The expected failure `staged_key_survives_failed_enrolment` in `tools/known-issues`.
