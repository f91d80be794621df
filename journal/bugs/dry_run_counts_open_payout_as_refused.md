# A dry run counted open payouts as refused

`dry_run_counts_open_payout_as_refused`. Found by an independent model, testing the fixes of the bank tools.

**Symptom.** After a restore, `import-payouts --dry-run` called a row refused that was an open write. Sent again under a new reference, it was paid twice.

**Cause.** The prediction knew neither the recovery period nor the open writes.

**Fix.** A page of open writes says whether its shard is `recovering`. At its first predicted refusal, the dry run reads these pages, and counts a row as open if it
is listed or the period is running.

**Test.** `RestoredBankTest.importPayouts_dryRun*`. The reproduction failed before the fix and passes now.

**Cost.** A dry run that predicts a refusal needs every shard, as a real refusal for lack of funds does.
