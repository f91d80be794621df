# A restore assigned an excluded wallet id

`restore_assigns_excluded_wallet_id` was found by an independent model, reading the fix that makes `unknown_wallet` final for a shard that does not exist.
Such an id is skipped. A restore that lost the exclusion gave the wallet that id instead of its former one.

**Wrong guess.** We took the exclusion for a lost write that leaves no trace. But it matters only once its shard exists, so an `add-shards` always follows it.

**Fix.** `add-shards` saves the excluded ids in `offline/`, and a restore excludes them again.

**Test.** `BackupFaultTest.restore_excludedIdAndUnfinishedAddShards_*` failed with the fix disabled. The reproduction failed before and passes.

**Cost.** One query to each founding shard per scan, and the file `excluded-wallet-ids.gz`.
