# An import credited a subtotal that looked like a real row

**Symptom.** In `10, 20, 30, 50, ...` with references `d-0`, `d-1` and so on, the subtotal 30 was credited unless `--expected-total` was passed.

**Cause.** [The earlier fix](import_credits_unlabelled_subtotal.md) guessed from the form of references and from the chance of a coincidence. Such a file has the same bytes
as one of real rows, so every guess credits some subtotal.

**Fix.** No guess: without a control total, any amount that is the sum of two or more rows beside it stops the import. The estimator is deleted.

**Other options.** Guessing only in long files would leave the fault where it is hardest to see. Always requiring the control total would also stop
the files in which arithmetic excludes a total.

**Test.** `CsvImportTest.importDeposits_subtotalLooksLikeARealRow_*` and `RowAmountsTest`.

**Cost and limits.** Most long files of unequal amounts need `--expected-total`. A grand total above subtotals may be named only once those are removed.
Only the control total finds a sum of scattered rows, or an unlabelled subtotal of one row in a file with no other.
