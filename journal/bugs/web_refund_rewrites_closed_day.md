# A refund changed the total of a closed day

`web_refund_rewrites_closed_day`

**Found by.** An independent model, testing release 0.6.0 in Chromium. Its report has steps and no script.

**Symptom.** After 11.00 on one day, and a sale of 5.00 and a refund of 8.00 on the next, the days read 3.00 and 5.00. The bank
had 11.00 and -3.00.

**Cause.** Totals and the export subtracted each refund from its sale.

**Fix.** They sum postings: a payment at its time of sale, and a refund at the time when the bank paid it. A refund that was paid
on the day of its sale stays in that sale's CSV row, so such rows are unchanged.

**Test.** `WebWalletMerchantTest.refund_ofAnEarlierDay_countsTodayWhetherQueuedOrPaid`. The unit test of `computeTakings` had
asserted the wrong attribution, and now asserts the right one.

**Cost.** The CSV has a new row type, `Refund`. The home screen reads all stored refunds; not measured.
