# A second restore with an outdated offline directory reused key ids

`second_restore_reuses_epoch`. Found by an independent model, testing wallets through restores.

**Symptom.** A backup was restored, phones traded, and it was restored again with the stored `offline/` from before. Both restores created a
key and an epoch 101. Phones skipped the second, a payment with a receipt was lost, and every synchronization failed.

**Cause.** Only `offline/` recorded a restore.

**Fix.** A restore also writes its key ring and `restores.json` to `restore-records/` in the backup. The next one keeps those keys if they
extend its own, and skips their ids in any case.

**Test.** `BackupFaultTest.restore_againWithOutdatedOfflineDirectory_*` and `OfflineRingTest.restoreBank_earlierRestoreLackedARevocation_*`
fail without the fix. The script failed before and passes.

**What remains.** If both inputs predate the first restore, as with another copy of the backup, nothing that the command reads tells it from
a first one. Only a clock or chance could make ids differ. Phones need the later id to be the higher, which chance does not give, and the 15
bits of an id last under a year at one id for each 15 minutes. The case is `second_restore_reuses_epoch`.

**Cost.** A restore writes to the backup, and warns if it cannot.
