# A repeated `bank replace-key` voided the lost enrolment

`repeated_replace_key_voids_enrolment` was found by an independent model, testing the fixes of restores. After the repetition of a lost lockout, the
lost enrolment that had followed it got `invalid_enrolment_code`.

**Cause.** The command had no argument that tells a repetition from a new lockout, and [a new one](lockout_undone_by_lost_enrolment.md) must void every lost code.

**Fix.** It prints the version that it has replaced, and `--replaced-version` repeats exactly that request. Without the option, the two invocations are
equal, so it stays a new lockout: the other choice would let a stolen phone back in.

**Test.** `RestoredBankTest.replaceKey_repeatedByCommand_*` failed with the option ignored. The reproduction passes with the option added, and still fails without it.

**Cost.** An option, and a line of output.
