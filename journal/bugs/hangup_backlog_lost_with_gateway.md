# Hang-ups that waited for capacity were lost with their gateway

`hangup_backlog_lost_with_gateway`, the larger part of `disk_loss_drops_unconfirmed_packets`. Found by a model, in [recorded overload
histories](../recorded-histories.md#overload).

**Symptom.** At five times the capacity, a gateway lost its disk. Hang-ups that it had read up to 5 s earlier never settled, and check 7 failed 411 times.

**Cause.** Under overload a hang-up waited 3 to 7 s in `unopened`, on one disk.

**Fix.** A gateway copies what has waited there for 0.5 s to a node, renews the copy while the packets wait, and then deletes it. The node offers it only after 3 s
without a renewal. An [earlier attempt](overload_drops_delivered_packets.md) had no renewals, so that every hang-up was verified twice.

A starting gateway holds expiry for the copies that it finds first, by their ids. By their partition, a flood of hang-ups at any gateway would hold it without end.

**What the next runs showed.**

| Trace | Change |
|---|---|
| A gateway was killed with 24,000 waiting packets. The other, just restarted, decided some after 40 s, while it accepted new hang-ups. | Another gateway's packets count toward closing new connections. They, and a backlog of 5 s, get 7/8 of the workers. |
| In the simulation, the eight files in replay took turns and ended together, and the workers then lacked replays for seconds | An urgent backlog is replayed file by file |
| Copies were made seconds late. The probable cause was the spool's one thread, which wrote 20,000 refused packets a second. | `refused` has a thread of its own |

**Tests.** Each failed with its part of the fix taken out: `FlowControlSimulationTest.overload_gatewayDiesWithBacklogOfHangUps_*` (0 of 4,000 settled),
`overload_burstOfHangUpsNeeds16Seconds_*` and `CopyReplayerTest.holdsExpiry_backlogIsCopiedContinuously_*`. So did `SpoolTest.appendPackets_refusedPartitionIsBusy_*`.
`PacketCopyServiceTest` covers the node.

**Cost.** Under overload, up to 16 MiB for each gateway on the nodes, and about four calls with an fsync a second. While a backlog is urgent, connected phones get an eighth of the
workers instead of half. A gateway that misses its renewals for 3 s has its hang-ups verified twice.

## With a shard down

An independent model, testing this fix, found two faults.

- `hangup_copy_deleted_while_undecided`: packets that moved to their shard's partition lost their copy, and 768 of 12,000 settled after a loss of the disk. The move now stores a new copy first,
  within the capacity for `pending`.
- `adopted_backlog_starves_healthy_shard`: a failed gateway's file mixes shards, so it was replayed every 8 s while one was down. That closed an idle gateway, and kept it from later files. Such a file is now
  replayed like one of the gateway's own spool, which moves the undecided packets.

Both cases of `FlowControlSimulationTest.oneShardDown_gatewayDiesWithHangUps_*` failed without the fix, and both scripts pass with it. The cost is that moved hang-ups are usually verified twice, like `pending` packets.

## With a backlog of junk

`junk_backlog_starves_uploads`. The same model showed that one address's junk became urgent too, and 26% of other clients' packets were refused. A backlog is now urgent only while most replayed packets
verify. Its source would be a worse test, because many phones share a carrier's address. `FlowControlSimulationTest.junkHangUps_*` failed without that. A flood of valid copies can still become urgent.
