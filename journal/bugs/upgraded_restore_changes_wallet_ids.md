# Added shards changed ids after a restore by 0.6.0

`upgraded_restore_changes_wallet_ids` was found by an independent model, testing restores. In a cluster that was upgraded in its recovery period, `add-shards` gave 4 of 8
lost wallets other ids.

**Cause.** Only a restore by 0.7.0 stored the shard count for that period.

**Fix.** Under entry format 5, a recovering shard without that count stores its current one before it accepts a higher one.

**Test.** `RestoreTest.register_shardAddedAfterARestoreWithoutHomeShardCount_*` failed with the fix disabled.
The reproduction failed before and passes.

**Cost.** In such a cluster too, `add-shards` no longer makes up for a forgotten `--shards`.
