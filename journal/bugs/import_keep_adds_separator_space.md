# Kept padding included the space beside the separator

`import_keep_adds_separator_space`. Found by an independent model, testing [the fix for changed references](import_changes_references.md).

In a file with `a, b, c` spacing, `--padded-references keep` sent a leading space too, so an applied payout was applied again. It now removes
the single spaces that the header has beside its separators, at no cost.

Test: `CsvImportTest.importDeposits_walletsEqualInNfc*`. The reproduction failed before and passes now.
