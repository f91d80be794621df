# One flow control for the packet path

## Problem

In 0.4.0 six classes judged overload separately, each added for one incident ([overload.md](overload.md)). None of them knew
who had sent a packet, so one client looping on junk filled the single crypto queue and honest phones were refused. Batch
verification also needs hundreds of signatures at once, and the old path verified each request by itself.

## Design

- One monitor (`PacketScheduler`) owns the active packets and a deficit round robin over requests. It has no thread, so a packet changes
  threads four times: event loop, worker, shard client, worker, event loop. An owner thread was rejected on paper, because it adds a wake-up
  to every request.
- A packet without a verdict names what it waits for: a shard, a confirmation, or capacity. The scheduler cannot tell an upload from a
  replay. Only the completion differs: an upload spools or answers `retry`, and a replay keeps or moves the packet.
- The design asked for reusable buffers. We kept one small object for each packet: the scheduler's own frames are about 2% of a gateway's profile.

### Who computes credit

The design had the leader grant credit from its queue delay. We compute it in the gateway, from the whole round trip. The counterexample is
the saturated link: its queue is in socket buffers ahead of the leader, which sees no delay. Leader-granted credit was not built.

Credit is `rate x 200 ms + 1,536 / gateways`. The additive term does two jobs that had separate mechanisms. It makes gateways converge
to equal shares, and it keeps group commit useful on a slow disk. The TCP congestion detector, the write deferral, the traffic class for
replays and the lookups before a refusal are gone. Single runs on two-core test VMs, one shard, four gateways:

| Limit, offered/s | Build | Settled/s | Late receipts |
|---|---|--:|--:|
| Link 24 Mbit/s, 12,000, no pause under load | First | 7,800 | 0 |
| Disk 3 MiB/s, 16,000, pause of 4 s | First: `Retry-After` up to 25 s | 7,400 | 1,809 |
| Link, 16,000, pause | 1 s after any `pending`; 4,096 lookups for each node | 5,900 | 2,735 |
| Link, 12,000, pause | 4 s after any `pending`; 16,384 lookups | 7,200 | 0 |
| Disk, 16,000, pause | The same | 7,500 | 0 |

We did not trace the late receipts. In the first case a returning phone was probably sent away for 25 s, and in the second the
retries' lookups probably overflowed. In the last two rows the pause may have fallen just before the load;
in a repetition the link passed, and the disk had 1,309 late receipts.

The first guess was again `Retry-After`. Capping it at 4 s during any saturation gave 97,556, 34,149 and 0 late receipts, and cost the link a quarter of its
goodput, so it was dropped. The logs then showed a leader that answered backlog reports for 12 s while its disk committed nothing. Each answer counted towards the end of
saturation, after which the spools accepted the phones' whole backlog. The simulation reproduced that with 617,500 spooled packets. Now a failed call
restarts the count, and the limit is 512 KiB instead of 2 MiB.

**That was not the only cause.** Three more runs had 5,286, 26,980 and 0 late receipts at 7,500, 6,600 and 7,300 payments/s; the listed ones took 30 to 40 s.
0.4.0 did better here. Next, trace whether these payments were decided in time, and try more credit while commits are slow, and fewer handovers between equally slow disks.

### Junk

The simulation passed at once, and the first real run did not. One two-core gateway, 12,000 honest first copies/s, 64 junk connections:

| Rule | Honest p99, ms |
|---|--:|
| Turns, and a penalty for each invalid packet | 548 |
| A refusal also waits 2 ms for each refused packet; after 128 invalid packets the rest is refused if the queue is long | 419, 279, 386 |

A work-conserving queue gives junk every idle cycle. Both cores then stay saturated, each step of an honest request waits for a batch and for
the operating system, and the queued junk lengthened collections to 50-160 ms. So a request whose first 32 packets are invalid now has its rest
refused unless the gateway is otherwise idle. A count of invalid packets alone would also have refused large honest requests with a few bad ones.

### Retry-After

The first version spread retries at 1.25 times the current rate of answers. That rate falls whenever too few retries arrive, so at twice
its capacity of about 25,000/s a gateway was half idle and settled 15,600/s. With 1.6 times the recent peak it settled 25,100/s at 2.4 times its
capacity. Collections then paused it for 210-245 ms every 1.5 s, because refused requests are held for their delay.

## The shared verdict cache against none

One run each on a 32-core VM, microseconds of server CPU per new payment:

| Workload | Cache | None | p50 with / without, ms |
|---|--:|--:|--:|
| `phones.json` with 405,000 wallets, 4 gateways | 409 (gateways 265) | 448 (329) | 104 / 72 |
| 5 to 40 copies, 12 nodes and 30 gateways | 2,809 (1,249) | 2,872 (1,447) | 93 / 62 |

We expected far more at 30 gateways. The crypto threads do fall from 1.4 cores to 0.37, but polls cost nearly as much. The cache stays for
the first row, for banks that have not turned tickets on, and because returning phones get their receipts from it during overload.

## Expiry

A report is in the shard's time, derived from the leader's last response. An age would have been simpler, but a leader that was paused
reads old reports late and would overshoot. Reports are not replicated: a new leader has none, so it holds the replicated expiry time
until all have arrived. Only the time that counts toward the cap is ledger state.

## Compaction

With a faster generator, the idle merge of all rows after the import ran into the storm: 1.25 cores, a third of the nodes' CPU. That merge existed
because RocksDB's default rule compares a run with the sum of all newer ones, so a small write can cascade. Comparing with the previous run alone
needs no idle merge. In the next runs with 6 million wallets, compaction took 0.06 cores or less; with 405,000 wallets, up to 0.19.

On nodes, promoting survivors after one collection, with a fixed and pre-touched heap, took the collector's threads from 0.12-0.14 cores to 0.01.
The shipped options only raise the initial heap, to keep a small node's memory low; with them it was 0.10 against 0.23 at 100,000 payments/s.

## 10,000 seeds

`RandomFaultSimulationTest` passed seeds 1 to 10,000 on 9d79aa7, in 823 s. Seed 9588 had failed before the rule for a disconnected client
was weakened: its 30 s started at the last refusal. [hang-ups.md](hang-ups.md) fixes the system instead, and restores the rule.
