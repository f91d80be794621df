# The slowest 1% on 12 nodes and 30 gateways

Two-core test VMs with AVX-512, and generators on 8-core VMs. Each figure is one run, and every run passed every check.
One vector loop ran at 74 to 197 million iterations a second, depending on the VM and the moment.

## The trace

`offpay_stage_duration_seconds` has the stages. These are p50/p99 in ms after the first 3 s, on warm servers, with a period of 50 ms:

| First copies/s | `verify_queue` | `verify` | `dispatch` | `shard_call` | `sign` | Whole run |
|--:|--:|--:|--:|--:|--:|--:|
| 450,000 | 25/61 | | 30/63 | 26/55 | 3/15 | 97/160 |
| 600,000 | 21/350 | 8/28 | 36/64 | 26/98 | 4/31 | 107/994 |

At 600,000/s the tail is the queue of the slowest gateways. Three had a `verify_queue` p99 above 900 ms, and the median one 57 ms.
Clients choose gateways at random, so one saturated gateway of 30 sets the p99.

## Collections

These VMs provide fresh memory at about 250 MB/s. Total pause of each node in 21 s of a first load at 450,000/s:

| Heap | Pauses, ms |
|---|--:|
| As in 0.5.0 | 278 to 535 |
| `MaxHeapFreeRatio=100` alone, same run | 388 to 719 |
| 2.5 GiB with `AlwaysPreTouch`, same run | 65 to 123 |
| The warm-up touches 80% of the initial heap, another run | 71 to 224 |

The last is shipped, because `AlwaysPreTouch` delays the start of the replicas. It costs resident memory from the start.

## Runs

| Build | First copies/s | p50 ms | p99 ms |
|---|--:|--:|--:|
| Early builds, first load | 600,000 | 537, 1,100, 816 | 2,576, 4,366, 5,501 |
| Period of 50 ms, first load | 450,000 | 111, 104 | 1,034, 361 |
| Period of 50 ms, later load | 450,000 | 101, 97 | 344, 160 |
| Period of 50 ms, later load | 600,000 | 107 | 994 |
| Period of 60 ms on one clock, first load, 6 million wallets | 600,000 | 212 | 1,368 |

Our own monitors started at the load's first second in the early runs and in that with 344 ms, and probably lengthened it.
In the last row `shard_call` had a p50 of 42 ms instead of 26. Aligned bursts may cost latency near saturation; the hosts also withheld
more CPU then, and we did not separate the two. A million a second was not run.

In three sites 10 ms apart, `phones.json` had a p50 of 125 ms and a p99 of 222 ms (177 to 270 by second), on 8.4 + 2.4 cores. Its slowest 1% had missed a dispatch,
because a slow gateway verified for longer than its lead. "Hold a long period's dispatch for a late batch" addresses that, and was not measured.
Through a restart of the nodes, one zone at a time, and of three gateways, p99 was 413 ms, and 1,066 ms in the worst second.

Frames and transfers were not combined further: a gateway already makes one write for each node and period, and commands were 2% of a node's profile.

## Spillover, which is not shipped

A phone's first HTTPS attempt carried a header that offered to move. A gateway with a full batch waiting for each worker answered 503 before it read
a body of 16 packets or more, for at most 500 ms of each backlog, and the phone tried another at once. It is "Let a busy gateway send a phone to another",
removed in "Remove spillover".

**It breaks P2.** A phone that sends its whole request and loses the link never sees the refusal, so a merely busy gateway drops its packets. Our generator
left the header off requests that would hang up, which no phone can know, so the benchmark could not have found this. It also missed 250 ms.

These are consecutive runs of 30 s on another set of VMs, at 600,000 first copies/s with 405,000 wallets. We made no run without spillover on those VMs,
so its gain is unknown.

| Load | p50 ms | p99 ms | Cores, gateways + nodes | `verify_queue` p99: all, worst gateway | `shard_call` p99 |
|---|--:|--:|--:|--:|--:|
| First | 150 | 2,177 | 30.7 + 7.8 | 564, 965 | 146 |
| Second | 127 | 438 | 27.3 + 6.2 | 85, 762 | 133 |
| Third | 126 | 405 | 26.3 + 6.2 | 78, 440 | 134 |

A backlog in batches was the wrong signal. In the third run one gateway had a `verify` p99 of 146 ms against 29 overall, and a `sign` p99 of 196 against 38.
It moved 4,080 requests, about a quarter of its share, and was still late with the rest. In the first load, each of the first eight seconds had a p99
above 1.3 s; we did not profile them.

Not tried: forwarding packets to another gateway, which keeps P2; judging load by how long the workers have been saturated; and a shorter
period at this rate, where `dispatch` has a p50 of 48 ms.

A UDP echo of 1 kB from a generator's VM to the 30 idle gateways took 3.7 ms at p50, 11.6 at p99 and 19.3 at most, in 2,418 round trips.
It was not repeated under load.

### Phones on the same build

This build also lacked routing by payment id and the last changes to polling and flow control. Runs had 60,000 uploads/s for 30 s and 6 million wallets.
In three sites no request spilled over after the first 3 s, and none was retried.

| Cluster | Workload | p50 ms | p99 ms | Cores, gateways + nodes |
|---|---|--:|--:|--:|
| 12 + 30, three sites 10 ms apart | `phones.json`, first load | 145 | 230 (202 to 307 by second) | 9.1 + 2.8 |
| The same | `phones-datagram.json` | 117 | 173 (165 to 183) | 6.4 + 2.2 |
| 6 + 8, one of each killed | First copies | 111, 105, 121 | 186, 179, 236 | 3.4 + 1.7, 3.2 + 1.4, 3.2 + 3.9 |
| The same | `phones.json` | 117, 146, 133 | 1,159, 1,267, 1,172 | 3.5 + 1.9, 3.5 + 3.0, 3.7 + 4.3 |
| The same | `phones-datagram.json` | 120, 193, 151 | 188, 503, 253 | 4.0 + 1.1, 4.3 + 2.3, 3.8 + 5.5 |

Two results on 6 + 8 are unexplained. With `phones.json` every second had a p99 above 1.1 s, which suggests that some attempts on the dead gateway waited for the
hedge after 1 s. And the nodes' CPU grew over the nine runs, which took the workloads in turn on one cluster. Each added 400,000 payers, so
the later ones exceeded the 1.5 million live allowances for which a node's default heap is sized.

## The release on 12 + 30 and 48 + 120

Both clusters ran 0.6.0 at the same time on 210 two-core test VMs, with 8 and 14 generators. They may have shared hosts. The echo is a 1 kB UDP round trip from
one generator's VM to all servers of its cluster, during the load's first 25 s.

| Run | Settled a second | p50 / p99 / max ms | Cores, gateways + nodes | Retries | Echo p50 / p99 / max ms | Checks |
|---|--:|--:|--:|--:|--:|---|
| 12 + 30 at 600,000/s, first | 337,268 | 3,164 / 27,869 / 49,775 | 24.4 + 6.8 | 1,294,121 | 7.0 / 50 / 186 | **Check 1 fails** |
| Second | 543,880 | 162 / 3,523 / 8,847 | 26.1 + 6.4 | 87,998 | 2.8 / 19 / 77 | Pass |
| Third | 551,575 | 486 / 3,734 / 12,739 | 28.5 + 7.0 | 131,313 | 3.6 / 27 / 103 | Pass |
| 48 + 120 at 1,010,000/s, first | 898,301 | 374 / 8,602 / 44,958 | 66.8 + 21.4 | 949,497 | 4.4 / 68 / 245 | **Check 1 fails** |
| Second, with a power loss at 22 s and a restart at 34 s | 1,002,011 | 180 / 1,027 / 2,253 | 58.2 + 18.4 | 9,193 | 4.3 / 26 / 159 | Pass |

The echo explains only a small part of the tail. Around the power loss, p99 by second was 444, 1,257, 793, 523 and 374 ms, but other seconds also reached 1.2 s.

**The failed check** is the time from delivery to the receipt's arrival, for 75 payments in the large cluster and some hundreds in the small one. No other violation
was reported. The 75 all belong to one generator that itself lagged by 519 ms at p99; the others had a p99 of 2.5 s. In the small cluster all generators had them.
Our guess is that an attempt that was sent whole and then abandoned counts as delivered, while the retries that collect its receipt are refused under overload.
We did not read those receipts' decision times, so it is not shown that the payments settled within 30 s.

12 + 30 did worse than on earlier builds and other VMs (p99 1.0 to 1.4 s). Without alternating runs we cannot tell a regression from slower machines.
Twelve of the 30 gateways closed connections for overload, 5,526 in all. That makes the new [limit on hang-ups](hang-ups.md) a suspect: a cancelled second attempt looks like a
hang-up, so its packets may be verified twice.
