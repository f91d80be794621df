# An allowance outlasted the sealing key

`allowance_outlasts_sealing_key`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** The load succeeded, but the money could not be unloaded.

**Cause.** Only the signing key's expiry was checked.

**Fix.** Both keys are checked, and the refusal names the one that expires.

**Test.** `AllowanceServiceTest`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** None.
