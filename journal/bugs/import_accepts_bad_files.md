# Imports accepted totals, lost rows and dollars

`import_accepts_bad_files`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** Subtotals were credited, rows above the header were dropped, and `Amount ($)` was read as euros.

**Cause.** Subtotals were found only if every row was in a group; everything above the header was a title; headers lost their symbols.

**Fix.** A row is refused if it totals three or more rows above it, subtotals aside, or has a total's label and sums its neighbours. An
amount above the header, or a foreign symbol in it, is an error.

**Attempts and alternatives.** Refusing every row that sums some predecessors would refuse most long files by chance.

**Test.** `RowAmountsTest`, `CsvImportTest.importDeposits_rowAboveHeader*`. Reproduction with real processes: it failed on 0.6.0 and passes
now.

**Cost and limits.** More real files need `--expected-total`. Only that option finds every unlabelled subtotal. A row without an amount
above the header gets a notice, since it looks like a title.
