# A repeated policy overrode a newer one

`repeated_policy_overrides_newer` was found by an independent model, testing restores. The repetition of a lost update got 200, and removed a limit that had been set since.

**Cause.** The restored cluster reused the lost version numbers.

**Fix.** In the recovery period, `bank policy` skips the 100 versions that an update may name, so the repetition gets `version_conflict`. A new update by API
must do the same, as the manual now says: a gateway cannot tell it from a repeated one.

**Test.** `RestoredBankTest.updatePolicy_byCommand_*` failed with the fix disabled.
The reproduction failed before and passes.

**Cost.** 100 more writes to shard 0 for each such command.

[A later fix](repeated_requests_override_new_api_writes.md) covers the API too, so that its callers skip nothing.
