# A revocation was ignored after an override

`revocation_ignored_after_override`. Found by an independent model, testing untried leads.

An override discarded a topology version, and running servers ignored the next one, which had the same number. `tls revoke` then had no effect.

An override that can discard entries no longer resumes a shard: it only allows a backup, and the restored cluster
[ignores the old caches](restored_gateway_keeps_old_topology.md). `MajorityLossTest` covers the refusal. The reproduction failed on 0.6.0, and
now stops at that refusal.
