# A lost consumer misses the first of two restores

`lost_consumer_misses_first_restore`. Found by an independent model, testing the fixes of access and restores.

**Symptom.** It got only the second `lost_from`, and booked 2000 for a balance of 1000.

**Why it stays open.** Not attempted yet.

**Test.** The expected failure `lost_consumer_misses_first_restore` in `tools/known-issues`.
