# A lost consumer missed the first of two restores

`lost_consumer_misses_first_restore`. Found by an independent model, testing the fixes of access and restores.

**Symptom.** It got only the second `lost_from`, and booked 2000 for a balance of 1000.

**Cause.** A consumer that registered during a recovery period was suspended from the latest restore.

**Fix.** A restore whose backup ends within an earlier recovery period stores that period's first serial floor, and new consumers are
suspended from it.

**Test.** `RestoreTest.restore_consumerLostBeforeTwoRestores_*` failed with the fix disabled. The reproduction passed in one run.

**Cost.** One row. A consumer that is really new rereads nothing, since it starts at the feed's start.
