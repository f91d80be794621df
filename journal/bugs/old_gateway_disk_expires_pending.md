# A gateway's old disk image let a pending payment expire

`old_gateway_disk_expires_pending`. Found by a model, as the remainder of [the wait for a silent node](silent_copy_node_expires_pending.md).

**Symptom.** A gateway restarted from an image of its disk that lacked a `pending` payment, while the node with the copy was down. The payment got `expired`.

**Cause.** A marker file told the gateway that its disk was its own, and it then waited only 2 s for a silent node. An old image has that marker too.

**Fix.** The marker and its timeouts are gone. After every start, a gateway holds expiry until each node has answered or been removed.

**Other options.** The nodes cannot vouch for the disk. `pending` is given while only one node is reachable, and then the old image and all other nodes are
exactly as if the payment had never arrived.

**Test.** `CopyReplayerTest.holdsExpiry_restartWithSilentNode_holdsUntilItAnswers` failed without the fix. The known issue's case got `expired` before and a receipt after.

**Cost.** If any gateway restarts while a node is down, no escrow returns and late packets get `retry` until that node returns or is removed. `offpay status` and
`OffpayNodeHoldsExpiry` name it after 30 s. Timely payments settle as before.

## An outdated list of nodes

`added_node_copy_misses_start_check`. An independent model, testing this fix, started a gateway with an empty disk while shard 0 had no leader. It checked only the nodes of its deployment, and a
payment whose copy was on an added node expired. The check now ends only after shard 0 has confirmed the topology. `CopyReplayerTest.holdsExpiry_startsWithOutdatedTopology_*` failed
without that. The cost is that a gateway that starts while shard 0 is unavailable holds the other shards' expiry until it returns.
