# A gateway could not confirm the default policy without shard 0

`default_policy_stops_restarted_gateway`. Found by an independent model, testing the fixes of access and restores.

**Symptom.** If no policy was ever set, a gateway that restarted while all of shard 0 was down answered 503 for healthy shards.

**Cause.** [Only a replica of shard 0 could confirm the default](empty_gateway_changes_phone_currency.md): another node might have missed the first
update by less than one poll, and after a restart it could not tell "never set" from a lost cache.

**Fix.** The running nodes of any shard confirm the default; [the first version](stale_node_confirms_default_policy.md) trusted one node's cache. A gateway announces a policy update to the nodes,
which poll at once, before it reports the update.

**Test.** `DocumentWatcherTest.createService_restart*` and `announceVersion_*`. The reproduction failed before the fix and passes now, as do the three
of the default policy.

**Cost and limits.** A policy update waits up to 2 s for a node that hangs.
