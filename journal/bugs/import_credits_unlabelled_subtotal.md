# An import credited a subtotal with an unknown label

`import_credits_unlabelled_subtotal`. Known from the code of [the fix for bad files](import_accepts_bad_files.md).

**Symptom.** A subtotal such as `Celkem`, of only some rows in the middle of a file, was credited unless `--expected-total` was passed.

**Cause.** A row that summed its neighbours was refused only if its label was on a list.

**Fix.** Two kinds of evidence need no vocabulary. The summed rows share a form of reference, such as `d-` and a number, and this row has another that mostly such
sums have. Or the amounts are so varied, for the file's length, that the estimated chance of a coincidence is below 2%.

**Other options.** Refusing every sum of neighbours would refuse most long files of round amounts.

The first version required that every row of the form sums at least two rows. An independent model, testing the fix, found that one group of a single row then hid all
subtotals (`single_row_group_hides_subtotals`). Such a row now counts as a sum, and the rows of a form decide by majority.

**Test.** `RowAmountsTest.findLinesWithTotals_sumAmongOtherRows_*`.

**Cost and limits.** A few more real files need `--expected-total`. A subtotal of round amounts whose reference looks like the others has the same bytes as a real row,
so only a control total can find it. `import_credits_round_subtotal` shows that.
