# `status` confirmed an old image of a first host

`status_confirms_old_image`. An independent model, testing the new founding rules, booted a grown cluster's first host from an image of the time when it was the only node. The image also held the operator's directory, and no other node answered. `status` on that host confirmed the sole member, which then gave a second receipt for one serial. On 0.6.0 this needed no command, and happened with the other nodes running.

**Cause.** The node, the gateway and `cluster.json` were rolled back together, so every file and message equalled that of an ordinary reboot of a one-node cluster. Only a person can tell them apart, but `status` and the console gave the consent by themselves.

**Fix.** They no longer give it. A rebooted sole member waits for `override-recovery --accept-data-loss`, whose refusal without the option names the risk. Two cases need no statement:

- A restore records its one-replica shards in `pending-foundings/`. The record permits one first start, and no founding on an empty disk.
- `cluster up` confirms a cluster whose nodes all have loopback addresses, because no other host can hold a later history.

The first attempt kept the implicit consent because an override after every reboot seemed to break `cluster up` and restores; these two exceptions answer that.

**Test.** `ClusterCommandTest`, which fails if `status` gives the consent. The reproduction failed before and passes now. `LocalServers.startAll`, which the system tests use, no longer gives this consent either.

**Cost.** A one-replica shard on a real host needs the override after each reboot, also during its first growth.
