# No export during an unfinished `add-shards`

`export_refused_during_add_shards`. Found by an independent model, testing the operator's tools.

**Symptom.** After the loss of a majority with a shard still joining, `override-recovery --export-only` succeeded, and then `backup create`
and `add-shards` each refused because of the other.

**Cause.** A backup required every shard of the topology to be active.

**Fix.** It now has every shard that an active one has learned of. The others are empty, because a shard is announced to all before it takes
a wallet. A restore already took the number of active shards from the saved topology.

**Test.** `BackupFaultTest.addShards_*` failed without the fix. The reproduction passed in one run.
