# A future audit result hid later ones

`audit_result_pinned`, `future_audit_hides_later_audits`. Found by an independent model, testing the ledger and the bank tools, and another
testing the operator's tools.

**Symptom.** After a result dated in microseconds, failed audits raised no alert.

**Cause.** The latest time won, unchecked.

**Fix.** A time more than a minute ahead of shard 0's is refused, and any result replaces a stored one from the future.

**Test.** `FinalAnswersTest.recordAudit_timeInTheFuture_*`. Reproduction with real processes: both failed on 0.6.0 and pass now; one had to
allow the refusal in its set-up.

**Cost and limits.** One read for each result.
