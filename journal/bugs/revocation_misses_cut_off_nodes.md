# A revocation missed nodes that were cut off or had lost their caches

`revocation_misses_cut_off_nodes`. Known from the code of [two](revocation_misses_partitioned_gateway.md)
[earlier fixes](lost_cache_revives_revoked_credentials.md), and then reproduced with six nodes.

**Symptom.** A revoked operator withdrew money after `tls revoke` had exited with 0, in two cases. A gateway and the nodes of one shard were paused during the
command, and shard 0 then stopped. Or they lost their topology caches and restarted while shard 0 was down.

**Cause.** The command reported the commit on shard 0, not its effect. A node without a cache presented the documents of `init` as current.

**Fix.** `tls revoke`, `tls revoke-superseded`, `topology remove` and `keys revoke` fail unless a majority of every shard has the new document. A gateway
that can use any shard then reaches a node that supplies it. A node caches version 0 too, and without a
cache it confirms nothing.

**Other options.** A gateway that stops serving without shard 0 could not freeze wallets in that outage. Waiting for every gateway would fail whenever one is down.

**Test.** `RevocationPropagationTest`, `DocumentWatcherTest.createService_restart*`. Before the fix, the withdrawal succeeded in both cases. Now the command
exits with 1 in the first, and the withdrawal gets 503 in the second.

**Cost and limits.** These commands exit with 1 while a shard has no majority, although the revocation is stored. They wait up to 35 s for a node that answers
but lags. A node without a cache that reaches no informed node still accepts the certificates that `init` knew on its own port.
