# A restore forgot an enrolment key's revocation

`restore_forgets_enrolment_revocation` was found by an independent model, testing backups and restores. A leaked code that the old cluster refused
enrolled a stranger after a restore.

**Cause.** The latest key ring was chosen by its numbers of keys and public statements. Activating or revoking a MAC key changes neither.

**Fix.** The address and enrolment keys of all rings are merged one by one, each in its most advanced state. Different activated secrets under one id
are an error.

**Other options and wrong guesses.** Adding the states to the comparison is not enough: a ring that an earlier restore saved has the most keys, and
can still lack a later address key. A second test covers that.

**Test.** `OfflineRingTest.restoreBank_onlyOneRingHasEnrolmentRevocation_keepsIt` failed with the fix disabled. The reproduction was reported to fail
on 0.6.0, and passed in one run with the fix.

**Cost.** None.
