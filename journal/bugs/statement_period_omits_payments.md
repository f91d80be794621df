# Statements for a period omitted records

`statement_period_omits_payments`, `statement_range_after_clock_correction`. Found by an independent model, testing client histories under
faults, and another testing the ledger.

**Symptom.** After clocks that were ahead had been corrected, a period lacked correctly dated payments.

**Cause.** A binary search assumed that a shard's time never decreases.

**Fix.** From entry format 5 on, a shard records each backward step. Each run is searched, and a range that spans runs, or records from
before the upgrade, is filtered by time.

**Attempts and alternatives.** Filtering alone would make a busy payee read its whole history to find today's sales.

**Test.** `StatementScanTest.readPage_periodAfterClockCorrections_*`. Reproduction with real processes: both failed on 0.6.0 and pass now.

**Cost and limits.** Periods that start before the upgrade need more pages. A period that starts after it omits older records that wrong
clocks dated into it.
