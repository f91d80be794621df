# A second restore with an outdated offline directory reused key ids

`second_restore_reuses_epoch`. Found by an independent model, testing wallets through restores.

**Symptom.** A backup was restored, phones traded, and it was restored again with the stored `offline/` from before. Both restores created a
key and an epoch 101. Phones skipped the second, a payment with a receipt was lost, and every synchronization failed.

**Cause.** Only `offline/` recorded a restore.

**Fix.** A restore also writes its key ring and `restores.json` to `restore-records/` in the backup. The next one keeps those keys if they
extend its own, and skips their ids in any case.

**Test.** `BackupFaultTest.restore_againWithOutdatedOfflineDirectory_*` and `OfflineRingTest.restoreBank_earlierRestoreLackedARevocation_*`
fail without the fix. The script failed before and passes.

**If both inputs predate the first restore,** as with another copy of the backup, only the clock tells the restores apart. Phones need the later id to be the higher,
which chance does not give, and 15 bits last under a year at one id for each 15 minutes. So a restore skips 1/400 of the unused ids for each factor of e in the seconds
since the backup's end: 670 after an hour, 930 after a day, 1,410 after a year. A delay that is a tenth longer gives 7 more ids, which also covers the first cluster's rotations.
`OfflineRingTest.restoreBank_earlierRestoreLeftNoRecord_*` and the script fail without that.

**What remains.** Ids can still collide or fall if the second backup is no older, at its restore, than the first was, or if the first cluster rotated more keys than the difference.
Only wider ids, which released phones cannot read, would exclude that. A bank now has ids for about 80 restores instead of 327.
The case `second_restore_lowers_key_ids` restores a backup of 3 minutes and then one of 1 minute: the ids fall from 531 to 424, both phones synchronize without an error,
and the seller's receipt for 7.00 has no money behind it.

**Cost.** A restore writes to the backup, and warns if it cannot.

## A third record

The likely second restore corrects the choice of a wrong backup, so it has another backup but the same operator. A restore therefore also records itself in the user's state directory, by bank id.
`BackupFaultTest.restore_againWithOutdatedOfflineDirectory_*` runs with each record alone. The case now deletes that record, and remains for a restore on another machine.

| Other option | Why not |
|---|---|
| Ids from the absolute time | For 45 years, 15 bits give one id in 12 hours, and a second restore usually follows within hours. |
| A second epoch with the highest id | An epoch has no end, so the restored cluster's own verdicts would stay in doubt for ever. |
| New phones order epochs by their keys' dates | It cannot resolve equal ids, needs the rule in both wallets, the relay and claims, and leaves released phones exposed. |
