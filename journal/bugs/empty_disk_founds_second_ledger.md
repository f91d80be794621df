# Empty disks founded a second ledger

`empty_disk_founds_second_ledger`, `empty_disk_on_first_host`, `empty_disk_waits_for_removed_nodes`. An independent model, testing operations, replaced the disks of a grown cluster's first nodes. They founded a second, empty ledger, which signed `forged` for valid payments and confirmed deposits that then vanished. A first node whose first peers had been removed waited for them without end. Later tests reached a second ledger through one damaged bit (`damaged_topology_cache_founds_second_ledger`) and through a disk image (`old_image_of_first_host_settles_twice`).

**Cause.** An empty node falls back to the topology of `init`. It took "none of these members has a log" as proof that the shard was new, and asked nobody else.

**Fix.** A first start and a replaced host have identical files, so the permission to found comes from outside.

- `init` writes one pending founding for each shard in the operator's directory. The first command that reaches all members records the random ids of their directories, sends the consent with them, and deletes the record after the first commit. A restore writes none.
- Nodes found an added shard themselves, once shard 0 has confirmed that it is `joining` and so holds no wallet. At first `add-shards` did that, and an independent model found that 0.6.0's command then hung on upgraded nodes (`old_tool_cannot_add_shards`; tested by `NodeServerTest`).
- Nodes send their topology to peers with an older one. A peer accepts it only until shard 0 has answered it, because the topology is unsigned.
- A disk image from when a shard had one member has the same flaw. So a sole member waits after a reboot until a command confirms it from the operator's topology.

A marker on the host, a first-start flag and a delay were rejected: the first disappears with the host, the second stays in the service file, and the third fails in a partition.

**Tests.** `RecoveryRoundsTest`, `RecoveryTest` and `TopologyDiscoveryTest`. The five reproductions fail on 0.6.0 and pass now.

**Cost.** A new cluster, and a rebooted shard of one member, start only once `offpay status` or `cluster up` runs. After the first topology change, each node asks its peers for their status every 2 s.
