# A consumer read surviving events twice after a restore

`resume_cursor_repeats_kept_events`. Found by an independent model, testing the operator's tools.

**Symptom.** Following the printed steps, it booked 100.00 for a deposit of 50.00.

**Cause.** `lost_from` was the end of the backup and `resume_cursor` the last saved commit, so the events between them were both kept and
read again.

**Fix.** `lost_from` is at most `resume_cursor`.

**Test.** `RestoredBankTest` checks that the two are equal for a lagging consumer, and failed without the fix. The reproduction
passed in one run.
