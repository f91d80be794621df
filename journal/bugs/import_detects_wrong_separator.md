# An import chose the wrong separator

`import_detects_wrong_separator`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** `external_reference;` was read with commas, and `c-1;` was registered.

**Cause.** The first separator whose header matched won, and headers ignore punctuation.

**Fix.** The separator that gives the header the most cells wins.

**Test.** `CsvTableTest.readRows_oneColumnWithTrailingSemicolons_*`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** None.
