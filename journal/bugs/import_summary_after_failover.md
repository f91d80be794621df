# An import's summary was short after a failover

`import_summary_after_failover`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** A first run withdrew 60,000.00 and reported 55,904.00.

**Cause.** `repeated` is also true when a gateway repeats this run's request.

**Fix.** A row is new if a look-up before its write did not find it.

**Test.** `ImportRowsTest.getSummary_*`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** A look-up for each payout and wallet; not measured. Two simultaneous runs of a file can both count a row, which is
applied once.
