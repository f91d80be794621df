# Hang-ups that waited for capacity were lost with their gateway

`hangup_backlog_lost_with_gateway`, the larger part of `disk_loss_drops_unconfirmed_packets`. Found by a model, in [recorded overload
histories](recorded-histories.md#overload).

**Symptom.** At five times the capacity, a gateway lost its disk. Hang-ups that it had read up to 5 s earlier never settled, and check 7 failed 411 times.

**Cause.** Under overload a hang-up waited 3 to 7 s in `unopened`, on one disk.

**Fix.** A gateway copies what has waited there for 0.5 s to a node, renews the copy while the packets wait, and then deletes it. The node offers it only after 3 s
without a renewal. An [earlier attempt](bug-overload_drops_delivered_packets.md) had no renewals, so that every hang-up was verified twice.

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
