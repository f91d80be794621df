# A lost enrolment undid a lockout

`lockout_undone_by_lost_enrolment` was found by an independent model, testing restores. After a new `bank replace-key`, the stolen phone's used code, or the bank's repeated
replacements, reinstated its key.

**Cause.** The lockout produced the same keyless version as the lost removal, which those requests name.

**Fix.** The command first asks for a version above every lost one, which a shard accepts only in its recovery period. The version follows the time, so
it also exceeds such a lockout that a second restore has lost. Asking whether the ledger is recovering would need shard 0.

**Test.** `RestoredBankTest.replaceKey_byCommand_*` failed with the fix disabled.
The reproduction failed before and passes.

**Cost.** Outside that period, one more request and a stored refusal for each lockout. A shard cannot tell a new API request from a repeated one, so its
sender must skip versions itself, as the manual now says.

[A later fix](repeated_requests_override_new_api_writes.md) covers the API too, so that its callers skip nothing.
