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
| New uploads get `retry` while their shard's spool is over 10 s old | 30 s | 24,658 late receipts |
| A fixed replay window of 2 MiB | Not recorded | 35,346 late receipts |
| The replay window grows from 512 KiB to 4 MiB until a round takes 1.2 s | 60 s | 176,842 late receipts |
| Both | 29 s | 93,062 late receipts |

Refusing new uploads does bound the spool's age. But it also refuses phones that return for their receipts, and it would refuse
all traffic after every long outage, so it was not shipped.

### The cause was the send window

All four attempts assumed that the replay offered too little. But its send window starts at 16 KiB and is multiplied by the target
over the round trip. New payments held the round trip at that same target, so the factor was 1 and the window never grew. The rest of
each replay timed out, which marked the shard unavailable and spooled more uploads.

`54cd171` changes four things, measured only together. A replay's target is 1 s against 600 ms, so it displaces new payments on every
gateway without any change to the nodes. It does not time out while the leader answers. Its windows overlap. And a timeout between
answers counts as saturation, which limits the spool to 2 MiB.

The starved nodes again, three runs at a time on the shared machine:

| Build | Oldest spooled packet, s | Late receipts |
|---|--:|--:|
| 0.2.0 | 59 and 61, still rising | 346,796; 311,293 |
| The four changes | 6; 13 | 1; 70 |
| Copies of spooled packets stay `pending` during saturation | 26; 30 | 4,698; 33,602 |
| A timeout without any error is saturation too (`54cd171`) | 15; 10; 36 | 322; 2; 83,792 |

The last three rows differ mostly by whether saturation was seen before the pause. These nodes also miss pings and lose elections, so
they often look like an outage, and a gateway then spools up to 45 MB. A steadier case is a capped disk or link. Test VMs, 3 nodes, one shard,
4 gateways, 12,000 first copies/s for 60 s, a pause of 4 s; three runs, but one of `2530b3c`:

| Limit | Build | Settled/s | Oldest spooled packet, s | Late receipts |
|---|---|--:|--:|--:|
| Disk, 3 MiB/s | 0.2.0 | 6,100 to 6,200 | 89 to 91 | 302,000 to 308,000 |
| | `54cd171` | 6,200 to 6,300 | 14 to 19 | 27,000 to 35,000 |
| | `2530b3c` | 6,500 | 18 | 6,065 |
| Link, 24 Mbit/s | 0.2.0 | 4,100 to 4,200 | 104 to 134 | 372,000 to 404,000 |
| | `54cd171` | 3,400 to 3,600 | 24 to 33 | 62,000 to 79,000 |
| | `2530b3c` | 4,100 | 26 | 32,792 |

**Check 1 still fails in every one of these runs.** The late receipts that we traced belong to payments that the ledger had decided in
time: the client returns to another gateway, which is overloaded and refuses it. Two aborted runs of `54cd171` at tenfold overload had spools 59 and 79 s old.
The longer queue also costs elections on the capped link: 4 to 6 terms in 0.2.0, 21 to 26 in `54cd171`, 12 in `2530b3c`. The next idea is a
lookup without a claim, which an overloaded gateway could make before it refuses a packet.

Limiting every spool to 30 s of the shard's recent rate was rejected on paper: a quiet shard that fails would then spool almost nothing.

### Replays and healthy shards

After three of six shards were paused for 25 s at 8,000 uploads/s, the gateways held 3.4 copies of each spooled payment, and replays
had priority for the CPU. The healthy shards fell from 4,000 payments/s to 500, with a p99 of 12 s. `5c9acab` replays through the shared
cache and in turns with uploads: they kept 4,000/s, with a p99 of 5.7 s. We expected a shorter drain too, but it stayed at 11 s. One run each.

## A slow disk is not a queue

With 30 disk operations a second, a commit takes over 600 ms at any load. The windows fell to their minimum, and one run stayed at 420
payments/s although the disks could do 4,600. `ca0b3a9` lengthens the target by up to 900 ms while little is in flight. The review of its
tests showed that this put new payments above a single gateway's replay, so `90c29c8` limits it to 400 ms. At 20 operations a second and
2,000 offered, one run each: 1,129 payments/s and 25,894 late receipts in 0.2.0, and 1,725 and none after. Commits that always take over 1 s
still leave the window at its minimum. A target relative to the lowest recent round trip was rejected on paper, because it would
rise without end under lasting saturation.

## Receipts for phones that return

`5fcdf72` looks a packet up in the shared cache before refusing it, and replays store their verdicts there. The lookup makes no claim,
because a claim would make other gateways wait for a verdict that nobody computes, and would evict real verdicts. The scenarios above again:

| Limit | Build | Offered/s | Settled/s | Oldest spooled packet, s | Late receipts |
|---|---|--:|--:|--:|--:|
| Disk, 3 MiB/s | 0.3.0 | 12,000 | 6,600 | 17 | 5,566 |
| | `3b8f759` | 16,000; 18,000 | 7,400; 7,600 | 14; 11 | 0; 0 |
| | With smaller archive syncs | 16,000 | 8,400 to 8,800 | 8 to 9 | 0; 75; 0 |
| Link, 24 Mbit/s | The same | 12,000 | 3,700 to 4,000 | 20 to 33 | 520; 822; 105 |
| Starved nodes | The same | 20,000 | | 6 to 16 | 0; some at 32 s; 0 |

The 20 of the 75 that we traced were spooled as the pause began. Their cache node had probably resumed after the other two, so their stores
were dropped. `861c04f` retries a store five times; only a unit test covers that.

The capped link still failed check 1, and was no faster although entries are half as long. Probably the leader's inbound direction is now full
too, so that Raft responses queue behind payments: one node lost its quorum 12 times in a run. A send window that yields to Raft's round trip is the next idea.

## A saturated link

The capped link again: 20,000 wallets, four clusters side by side, and the cap in force during set-up too. We sampled every connection with
`ss` once a second. The test VMs use BBR and an MTU of 60,000 bytes, so the cap's queue holds few packets. We did not test an MTU of 1,500.

We expected a second of payments in the network's queue. But TCP's round trip was only 60 to 180 ms: the queue is short and drops packets.
The backlog was in the socket buffers, and up to half of Raft's bytes were retransmissions. There were three effects:

- A heartbeat waited behind up to 3 MB of appends on its own connection.
- A few retransmission timeouts made that link silent. Its appends failed, and Raft resent them behind the copies that TCP still held.
- Cache lookups for refused packets, 60,000 to 100,000 a second, have no flow control. We estimate that they fill half of the leader's
  inbound link. One gateway's connection carried 150 KB/s for 30 s with over 1.3 MB queued, and its spool grew to 35 MiB.

The changes that we tried:

- **Window** (`2ddec9d`): the send window's target is halved while the kernel reports both retransmissions and a doubled round trip.
  A ping's round trip was rejected on paper, because busy event loops lengthen it by as much as this queue does.
- **Bypass** (`077d9dc`): heartbeats use a second connection during a backlog. Without a backlog they stay on the first, so a leader that
  cannot send appends still loses its lease.
- **Wait** (`077d9dc`): silence does not fail Raft calls.
- **Deferral** (`dcdefdf`, removed in `23f35ad`): cache calls stay unsent while 32 KiB of them have been unanswered for 200 ms.

The pause itself costs two terms: an election, and the return to the preferred leader.

| Build | Settled/s | Terms | Oldest spooled packet, s | Late receipts |
|---|--:|--:|--:|--:|
| Before | 3,500 to 4,200 | About 10 to 18, shortly before the end | 17 to 44 | 7; 0; 79,400; 1,075 |
| Bypass | About 4,400 | 12 | 14 | Stopped before the checks |
| Deferral | About 4,200 | 16 | 22 | Stopped before the checks |
| Bypass, wait | 5,100 | 2 | 16 | 18 |
| Bypass, and all calls wait | 5,300 | 5 | 12 | 0 |
| Bypass, wait, deferral | 5,400 | 3 | 11 | 335 |
| Fixed windows of 96 KiB, and 192 KiB for replays | About 5,400 | 2 | 14 | Stopped before the checks |
| The same with bypass, wait, deferral | 5,300 | 2 | 11 | 0 |
| Fixed windows of 48 and 192 KiB, bypass, wait | About 5,300 | 2 | 10 | Stopped before the checks |
| Window at 35% of the target | 4,700 | 4 | 12 | 0 |
| The same with bypass, wait | 5,100 | 2 | 12 | 0 |
| The same with bypass, wait, deferral | 4,800 | 2 | 9 | 0 |
| Window | 4,700 to 5,800 | 2; 4; 5; 7 | 10 to 15 | 0; 0; 0; 0 |
| Window, wait | 5,000 to 5,100 | 4; 4; 5 | 10 to 21 | 15; 0; 0 |
| The same, with a lookup before `pending` too | 4,600 to 5,600 | 4; 4; 2 | 7 to 10 | 0; 72; 0 |
| All four, with 25 retries of a store | 5,800; 5,300 | 2; 2 | 14; 12 | 0; 0 |
| Window, bypass, and cache calls wait too | 5,000; 5,300 | 2; 2 | 9; 10 | 0; 68 |
| **Window, bypass, wait** | 5,000 to 5,800 | 2 in each | 11 to 16 | 4; 0; 0; 0; 0 |
| **The same at `23f35ad`**, which also stores a replayed verdict only once | 5,500 to 5,900 | 2; 4; 2 | 9 to 12 | 0; 0; 0 |

The window alone gives most of the gain, and these few runs cannot rank the lower rows by late receipts. We chose by terms: there were further
elections in three of four runs with the window alone, and in one of eight with the bypass and the wait too. The deferral gained nothing measurable.

One run each shows no cost elsewhere:

| Scenario | Before | After |
|---|--:|--:|
| Disk at 3 MiB/s, with the pause: settled/s | 8,900 | 9,100 |
| The same: terms, nearly all handovers because of a slow disk | 6 | 10 |
| Nodes send with 40 to 50 ms of delay and 1% loss, with the pause: settled/s, median ms | 11,900, 275 | 11,900, 281 |
| 4,000/s, leader paused three times and then killed: highest p99 of a second at each fault, ms | 943 to 1,151 | 970 to 1,161 |

**Check 1 can still fail.** In later runs we traced the requests that took over 20 s. A phone's attempts are up to 7 s apart, so a spool age of
10 s and two or three missed lookups come close to 30 s. Lookups fail about 1% of the time, and a gateway that spools the packet again answers
`pending` without one. The worst receipts, up to 88 s in the run with 72, began with a request that got no response in 5 s. A third of its
packets then missed the cache every time, probably because only a replay retries its stores. The next ideas are to end a lookup before the
request is 4 s old, and to store with retries the verdicts of a request whose sender has hung up.

**With `6460fcf`, nine of nine runs had no late receipt.** That commit stores the verdicts of a request whose sender has hung up. Three
clusters ran side by side on test VMs, three times, with the pause 6 s into the load. The longest upload includes the time in which its
request was refused, which check 1 does not count; it was 116 to 125 s at `23f35ad`.

| Cluster | Settled/s | Longest upload, s | Late receipts |
|---|--:|--:|--:|
| 1 | 5,275; 5,057; 4,726 | 129; 137; 144 | 0; 0; 0 |
| 2 | 4,995; 5,950; 5,517 | 139; 113; 127 | 0; 0; 0 |
| 3 | 5,225; 5,532; 5,437 | 131; 123; 127 | 0; 0; 0 |

This does not prove a fix: at the earlier rate of one failure in eight runs, nine runs all pass with a probability of 30%. No earlier build
ran on these VMs, whose speeds vary, so the rates do not compare the builds.
