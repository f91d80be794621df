# A burst above a gateway's capacity dropped valid payments

`overload_drops_delivered_packets`. An independent model, testing recorded histories, sent 300 uploads of 1,000 packets at once. The payments of all 150 phones that waited, and of 92 of the 150 that hung up, never settled.

**Cause.** Refused packets were not kept, and a full byte budget discarded a body whose sender would never read the 429.

**Fix.** An upload without room waits unread in its socket. Netty reads a whole socket on `EPOLLRDHUP`, even a paused one, so that event is masked. Shed packets go to a new partition, `refused`, which is replayed only with spare capacity. With two of its files in replay, the simulation's p99 after an overload was 297 ms against a limit of 250; one file passes.

At first `refused` was not replayed while any shard was down, which a model found by reading the code. Now its packets for a shard that is down move to that shard's partition, and the others settle (`PacketPipelineTest.replay_refusedPacketWhileAnotherShardIsDown_settles`).

If the disk fails, refused packets stay in memory and settle from there, while uploads use less than a quarter of their share (`PacketPipelineTest.uploadPackets_spoolCannotWrite_answersRetryAndSettlesFromMemory`). With a heap of 384 MiB that kept 26,000 of 36,000. They [hold expiry only on their own shard](refused_in_memory_holds_other_shards.md).

**What remains** (`refused_packets_discarded`). Finite storage cannot keep unbounded arrivals. A packet is still refused and not kept if `refused` is full, if its disk fails and that memory is used, or if a full budget meets a datagram or a short upload whose sender is connected. Each case is counted, and the sender is told. Refused packets have no bound of 30 s.

A build that kept every refused packet in memory, until the byte budget stopped its reading, passed the known issue's case. But when the phones repeated their uploads, it
answered 83 and then none of the next 67, whose clients timed out after 6 s. The shipped build answered all 150. It was dropped: the gateway reads nothing large, for any shard, until the one outage ends.
No build can avoid both faults. A packet's shard is known only once it is read, and an outage can outlast any storage, so a gateway must either discard or stop reading for
the healthy shards too. Only discarding tells the sender.

**A lost disk** (`disk_loss_drops_unconfirmed_packets`). At ten times the capacity, about 8,600 packets of hang-ups were lost when their gateway was wiped up to 5 s after reading them. Giving hang-ups a second copy was tried: other
gateways then verify them too, and in the flow-control simulation the connected phones got 8,900 verdicts a second, below its limit of 9,000. That version was dropped. A [later one](hangup_backlog_lost_with_gateway.md) avoids the second verification, and shortens the window to about a second.
No version can close it: a gateway that reaches no node, or has just read a packet, has the only copy.

**Tests.** `UploadHandlerTest.post_clientHangsUpWhileUploadShareIsFull_settlesOnceThereIsRoom`, `PacketPipelineTest.uploadPackets_shardSaturated_refusesButSettlesWithSpareCapacity`. The script failed before. Now all 300 payments settle, none after 30 s.

**Cost.** Refused packets are written and verified even if their phones settle them elsewhere. A large upload can wait for longer than 4.5 s before it is read.
