# "Accepted" stayed green after the bank's rejection

`web_accepted_stays_after_rejection`

**Found by.** An independent model, testing release 0.6.0 in Chromium. Its report has steps and no script.

**Symptom.** An online seller scanned a double spend. The result stayed green, even after a reload, while the home screen said
"Rejected".

**Cause.** The screen showed the result that was computed at the scan and stored in its route.

**Fix.** `getCurrentResult` derives it again from the stored payment at each rendering.

**Test.** `WebWalletResultsTest.rejection_afterTheScan_replacesAcceptedAndCountsTowardsTheLimit`.

**Cost.** Two more database reads for each rendering; not measured.
