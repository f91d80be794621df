# An import merged two wallets that are equal in NFC

`import_merges_distinct_references`. Found by an independent model, testing [the fix for changed references](import_changes_references.md).

With two wallets whose references are equal in NFC, one customer's deposit was skipped as applied, and her enrolment code was for the other wallet.
That fix preferred whichever spelling the ledger knew most of. Now a wallet that is registered under the exact spelling always wins.

Cost: a row that 0.6.0 credited to the NFC wallet by mistake is credited to the named wallet if its file is imported again.
Test: `CsvImportTest.importDeposits_walletsEqualInNfc*`. The reproduction failed before and passes now.
