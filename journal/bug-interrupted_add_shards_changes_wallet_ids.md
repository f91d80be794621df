# An interrupted `add-shards` changed wallet ids

`interrupted_add_shards_changes_wallet_ids` was found by an independent model, testing backups and restores. After a restore, 4 of 8 sellers got other
ids.

**Cause.** `offline/` had the new shard count, but not yet the ids assigned under the old one.

**Fix.** The order is now: ids, count, activation of all shards in one step, ids again. A restore does not count shards that were still joining when
it assigns ids.

**Test.** `BackupFaultTest.addShards_*` failed with the fix disabled. The reproduction was reported to fail on 0.6.0, and passed in one run with the
fix.

**Cost.** A second scan of the wallets. A window remains, about which the restore warns: a wallet that is registered between the first scan and the
activation can get another id, if the command is then interrupted and not repeated, and the backup lacks the wallet. Closing it would take a pause of
all registrations.

The expected failure `unfinished_add_shards_changes_wallet_ids` shows that window: 4 of 8 ids changed in one run. The restore gets the same files whether
the command died just before or just after the activation, and the right ids differ.
