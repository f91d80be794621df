# A second restore lost `claims cancel`

`second_restore_loses_cancellation` was suspected by an independent model, reading the restore, and reproduced by another as
`second_restore_applies_cancelled_payout`. A write that is open in the backup and cancelled
afterwards was open again after a restore, so `claims pay --all` applied what the bank had been told was refused for good.

**Cause.** A cancellation is a write that a restore can lose, and no sender repeats it.

**Fix.** A restore holds every write that is open in its backup. Only the operator or the sender's own repetition applies it.

**Test.** `OpenWritesTest.restore_writeIsOpenInTheBackup_*` failed with the fix disabled.

**Cost.** After a restore within a recovery period, the operator decides those writes one by one.
