# Added shards lowered the deny list's date

`add_shards_lowers_deny_list_date` was suspected by an independent model, reading the deny list. Phones ignore a list that is not later than theirs.

**Cause.** The date was the mean of all shards' confirmed times, and an added shard starts at the time of shard 0. If that one is behind, as after a longer
outage, the mean fell, and sellers ignored new lists until it had recovered.

**Fix.** The mean covers only the founding shards. That set never changes, and no confirmed time decreases.

**Test.** `DenyListsTest.readUpdate_shardAddedWhileShard0IsBehind_*` failed with the fix disabled. It was not reproduced with real processes.

**Cost.** A change on an added shard gets a later date only with a founding shard's next entry, which takes up to a second.
