# The latest policy could not be repeated

`repeated_policy_gets_version_conflict` was found by an independent model, testing backups and restores. After the loss of two versions it got a
stored `version_conflict`.

**Cause.** An update required the exact version.

**Fix.** During the recovery period the gateway first stores the current policy again under each missing version, up to 100. Each step is an ordinary
compare-and-set, so the update is checked against the policy that it replaces.

**Test.** `RestoredBankTest.updatePolicy_*` failed with the fix disabled. The reproduction was reported to fail on 0.6.0, and passed in one run with
the fix.

**Cost.** In that period, a mistyped higher version is accepted too.
