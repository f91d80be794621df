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
Clients choose gateways at random, so one saturated gateway of 30 sets the p99. A bare echo between the machines was not run.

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
