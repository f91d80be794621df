# A second restore lowered the serial floor

`restore_lowers_serial_floor`. Found by an independent model, testing the operator's tools.

**Symptom.** After a restore under a clock that was one day ahead, a second one refused a lost receipt's claim as not lost.

**Cause.** The floor followed only from the clock.

**Fix.** It also exceeds the previous floor by 3.6 billion serials. That floor comes from the backup and from `offline/restores.json`,
because the backup may be older than the previous restore. A restore cannot detect the wrong clock itself: a backup may have any age.

**Test.** `BackupFaultTest.restore_earlierRestoreWasAhead*` failed without the fix. The reproduction passed in one run.

**Cost.** A new file in `offline/`. The recovery period is derived from the floor, so that of a restore within an hour of another is up to
an hour longer. A clock that is ahead still lengthens the grace and recovery periods.
