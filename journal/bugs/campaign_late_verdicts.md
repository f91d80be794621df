# After a long outage, a gateway settled almost nothing for a minute

`outage_stalls_starved_gateway`. Found by seed 3 of the fault campaign, on a build with the expiry margin. Every run below shared its cores with other work, at load averages of up to 85, so the times are rough.

**Symptom.** The benchmark reported 198 violations and 1,632 late receipts, and the history check 3 late verdicts. The history check found no other violation.

## The failed run

| Second | Event |
|---|---|
| 38 to 55 | gateway-0 is killed, and returns cold. So does gateway-2. |
| 64 | node-0 and node-1 are killed. On the saturated cores they need 28 s to start. All three shards have no leader until second 103. |
| 65 and 96 | gateway-1, and then gateways 1 and 2, are rolled back. From second 96 to 120, gateway-0 takes all uploads. |
| 103 to 120 | Every shard has a leader, and nothing settles. |
| 103 to 170 | gateway-0 delivers 262 verdicts and no read. The other two, which start cold on the same cores at second 120, deliver 181,000. |
| 166 | gateway-0 logs that the last shard gets payments again, after the load has ended. |

224 valid payments were decided after second 135 and over 30 s after their acceptance: 63, 83 and 78 on the three shards, the last at second 163. gateway-0 had held 196 of them for over 30 s.
The other 28 had been accepted only by gateways that were then rolled back, or by gateway-0 later. About 1,430 more were decided in time, and only their receipts were late.

gateway-0 logged timeouts, missing pings and congested links toward nodes that answered the other gateways, and it saw closed connections 1 to 2 s late. So the payments waited for its `rpc-io` thread,
which runs all links, all shard queues and the packet pipeline. That run left no heap dump; the cause comes from a reproduction with the same log messages.

## Cause

The reproduction has seed 3's traffic at 3,500 uploads/s for 60 s, one cold gateway, and two of three nodes down for 35 s, all on three cores. The `rpc-io` thread was mostly runnable, and got 10 to 40% of a core.

1. **Copy calls have no bound.** While a shard is unavailable, each upload calls `NodeCopies.storePackets` once for each of its shards, and repeated datagrams make thousands of uploads a second.
   After 200 ms a call is hedged to the next node, and after a link failure it is repeated. A lagging thread causes both, so lag multiplies the calls. It also fails TLS handshakes and pings, which keeps the links down.
   An upload lives until its calls end. The heap held 139,000 uploads and 61,000 outstanding calls in 0.9 GB, and the process stopped for about 6 s, probably for full collections.
   The byte budget charges 323 bytes a packet, so it refused nothing. `PacketPipeline.checkTimeouts` and `NodeLink.runTick` visit all of them every 100 ms.
   `isLagging` refuses datagrams only after a worker or a shard has shed an upload, which an outage does not cause.
2. **Each failed call polled its link by itself,** 75 times, also after its timeout (`NodeRoute.awaitRoute`). An earlier histogram showed a million scheduled tasks of all kinds.

Both are in 0.7.0, and neither involves expiry.

| Build, one run each | Result | Nodes ready, second | First snapshot after the outage, second |
|---|---|---|---|
| b458a41c | 7,953 violations; the longest upload took 142 s; 5.2 GiB resident | 61 | 118 |
| One poll for all waiters | Stalled too, with 103,000 uploads and 114,000 calls in the heap. Stopped before its checks. | 61 | 153 |
| That, and at most 256 stores in progress | Passed; the longest upload took 89 s; 1.8 GiB resident | 67 | 76 |

Heap histograms paused the first two runs for some seconds, and the machine was less busy during the third.
The known issue's case, with a simpler workload, failed on the second build even at a load average of 12 to 20: the nodes were ready at second 57, and the first snapshot came at 105.

**Wrong guess.** The polls looked like the whole cause, because of that million tasks. Removing them did not shorten the stall.

## Fixed

A route's waiters share one poll. `NodeRouteTest` counted 75,000 polls for 1,000 waiters before.

## What the intake had to do

[The intake](../one-intake.md#the-fault-campaign) passes the case and seed 3. The limit of 256 was only a diagnosis. Beyond it a hang-up that waits for a shard gets no second copy, and nothing makes one later. The intake that replaces the spool must instead:

1. Copy from its journal in batches, with a fixed number of calls and bytes in flight to each node, whatever the number of uploads. It hedges and repeats within that limit, and catches up from a cursor.
2. Answer `retry` without waiting when the copy is behind, and keep no object, future or timer for an upload once it is answered and in the journal.
3. Recognize a repeated packet before it makes a journal record, a shard operation or a copy.
4. Do periodic work in proportion to what is due, not to what waits, and on another thread than the links' I/O and pings.
5. Refuse by the measured lag of its own thread, also when nothing has been shed, and charge its budget for an upload's real heap size.
6. Pass `outage_stalls_starved_gateway`, on a busy machine too.

## Repetitions

Seed 3 ran once more, unchanged, on b458a41c and five cores, and passed both checkers. That shows no fix. Faults choose the current leader and the busiest gateway, so they hit other servers, and the outages lasted 39 s instead of 87 s.
Its `rpc-io` threads were still saturated during the outage.

Seed 2 ran once, unchanged, on b458a41c with the shared poll, and **failed**: the benchmark passed, but the history check found 6 copies of 4 payments whose verdicts took 32 to 36 s. All four had been decided within 4 s of those uploads, or earlier.
Shard 0 had no majority from second 8 to about 40. Gateways 0 and 2 restarted cold into that outage, and delivered almost no receipts of shards 1 and 2 until seconds 45 and 55, with the same log messages. gateway-1 served those shards until it was killed at second 37.
That fits this cause, but no heap was examined. Seed 2's [earlier failures](../recorded-histories.md) are still untraced; their 7 payments that were decided after about 100 s did not recur.
