# An interrupted `add-shards` changed wallet ids

`interrupted_add_shards_changes_wallet_ids` was found by an independent model, testing backups and restores. After a restore, 4 of 8 sellers got other
ids.

**Cause.** `offline/` had the new shard count, but not yet the ids assigned under the old one.

**Fix.** The order is now: ids, count, activation of all shards in one step, ids again. A restore does not count shards that were still joining when
it assigns ids.

**Test.** `BackupFaultTest.addShards_*` failed with the fix disabled. The reproduction was reported to fail on 0.6.0, and passed in one run with the
fix.

**Cost.** A second scan of the wallets.

## The remaining window

`unfinished_add_shards_changes_wallet_ids`: a wallet that was registered between the first scan and the activation got another id if the command then
died, 4 of 8 in one run. The restore gets the same files whether it died just before or just after the activation, and the right ids differ. But the
files do show that the restore cannot know. The same holds for an `add-shards` in a recovery period, whose shards take wallets only later.

**Fix.** In those cases, a registration whose id `offline/` lacks is refused during the recovery period unless it names its `former_wallet`, or says that it is new.

**Other options.** Pausing registrations from the scan to the activation needs no field. But a command that dies would leave them paused, and a pause that
expires brings the window back.

**Test.** `RestoreTest.register_ambiguousIds_*` and `hasAmbiguousWalletIds_*` failed with the fix disabled; `BackupFaultTest.restore_excludedIdAndUnfinishedAddShards_*`
covers the commands. The reproduction, which now answers a refusal with `former_wallet`, failed before and passes.

**Cost.** After such a restore, the bank must send that field for at least 7 days, for new wallets too.
