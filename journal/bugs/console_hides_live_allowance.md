# The console hid the live allowance

`console_hides_live_allowance`

**Found by.** An independent model, testing release 0.6.0 in Chromium. Its report has steps and no script.

**Symptom.** After 103 loads it showed the oldest 100, all spent, each marked "Holds escrow".

**Cause.** It read only the first page, and marked every allowance that was not released.

**Fix.** It reads all pages, for at most 30 s, and shows those with escrow, then the newest 100 others. A fully spent one reads
"Spent".

**Test.** `ConsoleTest.console_manyLoadsThenARevokedCertificate_showsTheLiveAllowanceAndNoFalseOutage`, which fails if only the first page is read.

**Cost.** One request for each 100 allowances.
