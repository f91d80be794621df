# Imports changed references

`import_changes_references`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** A padded or decomposed reference that the API had applied was applied again by an import.

**Cause.** Imports trimmed and normalized what the API compares byte for byte.

**Fix.** References are sent unchanged, unless the ledger knows the row in NFC from an earlier import. Padding is ambiguous, so it needs
`--padded-references keep` or `trim`.

**Attempts and alternatives.** Always sending the exact bytes would repeat rows that 0.6.0 imported. Spaces beside the separators, as in the
header, remain layout.

**Test.** `CsvImportTest.import_referencesThatWereApplied*`, `CsvTableTest`. Reproduction with real processes: it failed on 0.6.0 and passes
now.

**Cost and limits.** Padded files need the option. A look-up does not show refusals, so a payout that 0.6.0 refused in NFC can be applied in
its exact spelling.
