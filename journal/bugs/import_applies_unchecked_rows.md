# An import applied unchecked rows

`import_applies_unchecked_rows`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** A row that was appended during the import was deposited beyond `--expected-total`.

**Cause.** The check and the writes each read the file.

**Fix.** Both read a private copy, and a file that changes during the check is refused.

**Attempts and alternatives.** Comparing digests of batches would stop in the middle of an import.

**Test.** `ImportRowsTest.processValidRows_*`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** Temporary space of the file's size.
