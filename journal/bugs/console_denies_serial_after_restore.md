# The search denied serials of a restored ledger

`console_denies_serial_after_restore`. Found by an independent model, testing wallets through restores.

**Symptom.** The console and `bank payment` said that a settled payment was not recorded.

**Cause.** After a restore serials have 16 digits, and the search took more than 15 for the start of an id.

**Fix.** Every number in the range of serials is tried as one first.

**Test.** `BackupFaultTest.findPayment_serialOfARestoredLedger_*`, which fails without the fix. The script failed before and passes.

**Cost.** None.
