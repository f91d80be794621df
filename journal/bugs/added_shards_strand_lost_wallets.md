# Added shards stranded lost wallets

`added_shards_strand_lost_wallets` was found by an independent model, testing backups and restores. After a restore and `add-shards`, 10 of 20
repeated registrations got other ids.

**Cause.** The home shard follows from the current shard count.

**Fix.** The restore stores the old cluster's count of active shards, and ids are assigned under it until the recovery period ends. `add-shards` says
so. A second restore in that period keeps the count, unless `--shards` names a higher one.

**Other options and wrong guesses.** Refusing `add-shards` for that period would also prevent the recreation of a lost shard for its claims.

**Test.** `RestoreTest.register_shardAddedDuringRecovery_*` failed with the fix disabled. `RestoreModelTest` now adds a shard at a random point of the
recovery. The reproduction was reported to fail on 0.6.0, and passed in one run with the fix.

**Cost.** Added shards take no wallets for at least 7 days after a restore. `add-shards` no longer makes up for a forgotten `--shards`. If a second
restore loses the end of that period, wallets registered after it can get other ids.
