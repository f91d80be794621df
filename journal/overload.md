# Overloaded nodes

## Problem

Throughput per node at 48 nodes was 68% of that at 12, shards stalled for 2 s, and saturated nodes lost their leadership
([region.md](region.md)). All figures here are single runs of 15 s of first copies on two-core test VMs. Rates count up to
the last verdict, and reports of several generators were merged. CPU is in percent of one core, sampled on every VM.

## Lost leadership

We blamed the single I/O thread, which carried gateway frames and heartbeats. But the first loss that we examined, on
3 nodes, logged no silent peer. The node was flushing its store while its heap grew, with a pause of 50 to 100 ms every
400 ms. The library's source showed a second cause: it counts a leader's lease of 720 ms from when a request was *sent*, and
sends the next heartbeat 100 ms after the response. Round trips of 310 ms therefore end a lease while every follower answers.

ba800a9 moves the connections of other nodes to their own thread after the handshake, so no second port is needed. da7a494
counts the lease from the arrival of responses; a leader that hears nothing steps down as early as before. We did not
measure the two separately. Since then we have seen two lost quorums: in the collapse below, and on a VM whose host took
half of its CPU.

## 48 nodes and 120 gateways

| Build | Offered per node | Settled per node | p99 ms | Result |
|---|--:|--:|--:|---|
| da7a494, cold | 16,000 | | | Collapsed; stopped after 146 s |
| The same VMs as four clusters of 12, cold | 16,000 | 15,500 to 15,900 | 691 to 1,026 | Passed |
| Window and 144 ms write interval (d9cbac7), cold | 16,000 | 7,500 | 3,082 | Passed |
| The same, second run | 16,000 | 11,300 | 2,122 | Passed |
| Deferred writes (0ca057d), cold | 12,000 | 11,800 | 2,128 | Passed |
| The same, second run | 18,000 | 17,500 | 1,219 | Passed |
| The same, third run | 21,000 | 19,000 | 1,247 | Passed; gateways saturated |

The rows do not isolate one change each. The third also had cheaper gateways (8d22fce). The last three also had direct I/O
(693be31), and three quarters of their nodes had experimental JVM options ([node-memory.md](node-memory.md)).

**The collapse broke P2.** The slowest VM fell 2 s behind, so all gateways spooled its packets. Three minutes later, with no
new load, it still received 50 MB/s, held its limit of 32 MiB of payments, and had refused 71,146 calls. That queue took longer
than the gateways' timeout, so nearly every answer came too late and every replay was sent again. The limit bounded memory, not delay.

A smaller limit on the node would still let refused batches cross the network, so we did not build it. Instead each client keeps
in flight only what the leader answers in 600 ms (`SendWindow`). That ended the collapse.

**The slowest node sets the rate.** With the longer write interval, the median node was as busy at 48 nodes as at 12 (137%).
But the slowest was at 185%, and a request waits for its slowest shard. About 30% of its samples were in the tunnel and the
thread that serves gateways. A client now skips a node that is 125 ms late, so only the slow node gets fewer, larger frames.
Moving its leadership was rejected on paper: a second leadership would saturate the successor.

## Spooling multiplies overload

3 nodes behind 30 gateways, so that the nodes are the limit:

| Build | Offered/s | Settled/s | Check 1 | Quorums lost |
|---|--:|--:|---|--:|
| 0.1.0 | 150,000 | about 24,000 | Stopped before the checks; the load took 92 s | 3 |
| Window and deferred writes | 150,000 | 46,900 | 58,619 late receipts | 0 |
| C2 on nodes (9b0f67f) and shedding | 150,000 | 149,200 | Passed | 0 |
| The same cluster, second run | 240,000 | 123,200 | Passed | 0 |
| That build without shedding, new cluster | 240,000 | 71,100 | 68,648 late receipts | 0 |
| With shedding (b616e0a), new cluster | 240,000 | 164,300 | Passed | 0 |

We thought that the window was enough. The second row showed otherwise: payments timed out in the gateway's queue and were
spooled, the phone took its `pending` packet to another gateway, which spooled it too, and each replayed its copy. For 25 s the
slow leader did little but look up stored copies, which cost more than new payments.

A spool is for a shard that is down. For one that answers, but too slowly, the client now drops the unsent payment and the
gateway answers `retry`, so the backlog stays on the phones. The last two rows differ only in that: 2.3 times the rate.

A shed payment has already been verified, so its cryptography is wasted: the shard is known only after the packet is opened.
Payments that were sent and then time out are still spooled.

## New uploads overtake a replay

A replay sends one batch of 512 KiB per round trip, and on a saturated shard new payments hold that at 600 ms. With one shard, three nodes
sharing a CPU with 14 busy loops, 20,000 first copies/s and a pause of 3 s, 1,805 receipts took over 30 s (277,148 in 0.1.0). That is one run
each on a shared 32-core machine.

Giving new payments a target of 100 ms during a replay (73b59c4, removed in e4ffc95) made it far worse: 341,843 late receipts. A gateway settled about
a fifth as much, and its spool filled. Such nodes probably never answer in 100 ms, which leaves the window at its minimum.

Two changes in the gateway followed (`aefa178`, removed in `3c44492`), one run each. The starved nodes' capacity varied several-fold
between runs, so only the pattern is reliable.

| Change | Oldest spooled packet | Check 1 |
|---|--:|---|
| New uploads get `retry` while their shard's spool is over 10 s old | 30 s | Failed |
| The replay window grows from 512 KiB to 4 MiB until a round takes 1.2 s | 60 s | 176,842 late receipts |
| Both | 29 s | 93,062 late receipts |

Refusing new uploads does bound the spool's age. But it also refuses phones that return for their receipts, and it would refuse
all traffic after every long outage, so it was not shipped. The next idea is to bound what a gateway spools by what the shard has recently
answered in 30 s, and to replay several windows at once so that one timeout does not stop the replay.
