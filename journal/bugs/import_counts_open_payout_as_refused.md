# An open payout was counted as refused

`import_counts_open_payout_as_refused`. Found by an independent model, testing restores.

**Symptom.** The operator used a new reference, and the open write was later applied too.

**Cause.** Every problem counted as a refusal.

**Fix.** Open rows have their own count, and the error says to keep their references.

**Test.** `ImportRowsTest.getSummary_*`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** One more field in the JSON summary.
