# A restore changed ids after a restore by 0.6.0 and added shards

`upgraded_second_restore_changes_wallet_ids`. Found by an independent model, testing upgrades and restores.

**Symptom.** 0.6.0 restored a cluster. In its recovery period came the upgrade, a backup and `add-shards`. A restore of that backup gave 4
of 8 lost wallets other ids.

**Cause.** That backup has no home shard count, so the restore took the later count from `offline/`.

**Fix.** Either count may have applied, since 0.6.0 used added shards at once. The restore marks the ids as unknown, and registrations need
`former_wallet`.

**Test.** `RestoreTest.hasAmbiguousWalletIds_recoveryWithoutHomeShardCount_*`, which fails without the fix. The script now stops at that refusal.
A version that then sends `former_wallet` keeps all eight ids and balances.

**Cost.** Registrations need `former_wallet` during that recovery period.
