# A cancelled key removal blocked later lock-outs

`cancelled_key_removal_blocks_lockout`. Found by an independent model, testing [the fix for refused removals](refused_key_removal_is_applied.md).

**Symptom.** After a restore, an operator cancelled an open key removal. `bank replace-key` then got `reference_conflict` for that key version, whatever its reference.

**Cause.** The open write was identified without its `external_reference`, and the command did not retry after that code.

**Fix.** A cancellation binds only the references that were open, and the command retries with a new one.

**Test.** `OpenWritesTest.cancel_openKeyRemoval_*` failed before the fix. The reproduction passes now.

**Cost.** None.
