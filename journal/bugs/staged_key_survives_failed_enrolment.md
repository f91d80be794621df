# A refused `enrol --again` left its key for the next one

`staged_key_survives_failed_enrolment`. Found by an independent model, testing the fixes of the wallets.

**Symptom.** A copy of the directory that was made after the refusal had the key that a later enrolment used.

**Cause.** The staged key stayed, so that an enrolment with a lost answer could be repeated. A first enrolment and the web wallet did the same.

**Fix.** Both wallets stage one key for each code, under its digest, and delete them all when an enrolment succeeds. Deleting the key on a refusal
was rejected: an enrolment that fails for lack of signal would still leave one. A single staged key would be lost to a mistyped code
between a lost answer and its retry.

**Test.** `WalletDirectoryTest` and `enrolWallet_afterFailures_reusesAKeyOnlyForItsCode`. The reproduction failed before and passes.

**Cost.** None. The next enrolment still uses a key that 0.6.0 has staged.
