# Figures of earlier versions

The current figures are in [performance](../docs/operation/performance.md). These are the ones of 0.1.0, on dedicated 32-core machines.

## New payments per server core

`bin/offpay bench --workload workloads/first-copies.json --report report.json`: 60,000 first copies/s for 30 s with 6 million
wallets. Three runs each, alternating with the tag `baseline`. Each version used its own load generator, and the older one
contributed to its slow first seconds.

| | 0.1.0 | `baseline` |
|---|--:|--:|
| **New payments/s per busy server core** | **4,800, 5,100, 5,500** | 3,800, 3,800, 3,900 |
| Server CPU over the crypto roofline | 1.58, 1.65, 1.83 | 2.23, 2.29, 2.30 |
| Gateway CPU per payment, us | 151 to 163 | 193 to 197 |
| Node CPU per payment, us | 31 to 45 | 61 to 68 |
| p99, ms | 81, 82, 83 | 208, 327, 371 |
| p50, ms | 50 to 52 | 25 |
| Largest node, GiB resident | 2.5 to 2.7 | 4.6 to 6.3 |
| Disk per payment, B | 358 to 372 | 307 to 319 |

The roofline, 114 to 119 us, is the time to open, verify and sign one payment on one thread of the idle machine.

## Throughput

100,000 payers, 20 s. A row with one figure is one run.

| Workload | Uploads/s | Nodes + gateways | p50 ms | p99 ms | Server CPU per upload, us |
|---|--:|--:|--:|--:|--:|
| First copies | 100,000 | 3 + 4 | 53 | 97 | 194 |
| First copies | 120,000 | 3 + 4 | 62 | 194 | 212 |
| 5 to 40 copies | 300,000 | 3 + 4 | 85 to 88 | 126, 133, 140 | 22 to 24 |
| 5 to 40 copies | 60,000 | 12 + 30 | 88 | 165 | 166 |
| First copies | 60,000 | 12 + 30 | 62 | 674 | 367 |
| Idle cluster | 10 | 3 + 2 | 5 | 15 | |

Latency under load is mostly deliberate: gateways and nodes wait to fill batches, which saves CPU.

## Settlement tier against PostgreSQL

`--tier settlement --cpus 0-11` with 400,000 payers for 20 s, alternating with PostgreSQL 18.6 on the same 12 cores. PostgreSQL
had a primary and two standbys with fsync and quorum commit, and settled batches of 256 payments by one set-based function on 48
connections that share no rows. Neither side does cryptography. Three runs each:

| | New payments/s | p99 ms | CPU per payment, us | Follower lag, s | Disk per payment, B |
|---|--:|--:|--:|--:|--:|
| offpay | 462,000, 571,000, 603,000 | 102 to 108 | 12.7 to 16.7 | 0.1 to 0.3 | 260 to 290 |
| PostgreSQL | 289,000, 347,000, 367,000 | 76 to 93 | 30 to 39 | 8 to 12 | 200 |

The ratio of the medians is 1.6, or 2.6 if PostgreSQL's time includes its standbys' replay. offpay kept only 7 to 8 of the 12
cores busy. It writes about 1.5 kB per payment over three replicas, and the one disk that they share is the likely limit.

A hot payee costs no throughput. In three 8 s runs each on another machine, the tier settled 381,000 to 414,000 payments/s with
an even spread, 407,000 to 463,000 with 35% to one payee, and 397,000 to 459,000 with 90%.

## Other workloads

One run each, of 60,000 uploads/s for 20 s with up to 100,000 payers, on a cluster with 6 million wallets.

| Workload | p99 ms |
|---|--:|
| 1,000 packets per request, 10% resealed | 111 |
| 500 payers with 4,096 serials each, first copies, 90% to one payee | 77 |
| 80% late copies of a million earlier payments | 108 |
| 90% invalid payments | 119 |
| 90% of the allowances expire at once | 121 |

Importing 6 million funded wallets from CSV took 112 s.

## 0.4.0 at `f9f1bf8`

Before index arrays were allocated ahead, and before the changes for saturated links.

### Throughput

100,000 payers for 20 s, on a shared machine.

| Workload | Uploads/s | Nodes + gateways | p50 ms | p99 ms | Server CPU per upload, us |
|---|--:|--:|--:|--:|--:|
| First copies | 120,000 | 3 + 4 | 68 to 70 | 133, 329, 402 | 151 to 153 |
| 5 to 40 copies | 300,000 | 3 + 4 | 103 to 104 | 145, 155, 158 | 16 to 18 |
| 5 to 40 copies, one run | 60,000 | 12 + 30 | 97 | 665 | 136 |
| First copies, one run | 60,000 | 12 + 30 | 64 | 324 | 266 |
| Idle cluster, 15 s | 10 | 3 + 2 | 7.1 to 7.5 | 14, 14, 15 | |

With 0.3.0 on a dedicated machine, the two workloads with 30 gateways took 112 to 126 and 263 to 271 us, and 120,000/s was
the highest rate of first copies that held in every run. At 150,000/s, p99 was 208 ms, 365 ms, and 22 s in a run in which
the host withheld CPU.

The two slower runs at 120,000/s had one slow second. At a shard's 300,000th payment after a Raft snapshot its index arrays grow,
which takes hundreds of milliseconds on a virtual machine that is slow to provide new memory.

Latency under load is mostly deliberate: the [dispatch period](../docs/internals/internal-rpc.md#dispatch-period) fills batches, which saves CPU.
With 42 servers on one machine, their JIT compilers saturate it in the first second.

### Settlement tier against PostgreSQL

`--tier settlement --cpus 0-11` with 400,000 payers for 20 s, alternating with PostgreSQL 18 on the same 12 cores of a dedicated machine. PostgreSQL
had a primary and two standbys with fsync and quorum commit, and settled batches of 256 payments by one set-based function on 48
connections that share no rows. Neither side does cryptography. In the order of the runs:

| | New payments/s | p99 ms | CPU per payment, us | Follower lag, s | Disk per payment, B |
|---|--:|--:|--:|--:|--:|
| offpay | 1,229,000, 1,687,000, 1,499,000 | 126 to 145 | 5.9 to 6.8 | 0.1 | 175 to 181 |
| PostgreSQL | 368,000, 321,000, 371,000 | 70 to 82 | 30 to 35 | 7 to 8 | 200 |

The ratios are 3.3, 5.2 and 4.0. Counted until its standbys had caught up, PostgreSQL settled 229,000 to 268,000 a second.
offpay writes 0.92 kB per payment over three replicas (measured on the shared machine), and the one disk that they share limits it: it used 8 to 10 of the 12 cores.

A hot payee costs nothing measurable. The same runs, with the order of the three workloads rotated:

| Share of the hottest payee | Even spread | 35% | 90% |
|---|--:|--:|--:|
| Thousands of payments/s | 1,013, 1,187, 1,277 | 1,229, 1,499, 1,687 | 1,231, 1,250, 1,384 |
| Node CPU per payment, us | 7.1 to 8.2 | 5.9 to 6.8 | 5.8 to 6.8 |

### Other workloads

The files in [workloads/](../workloads), with 105,000 wallets and at most 100,000 payers, for 20 s. On the shared machine, two
of them ran side by side on 16 cores each.

| Workload, at 60,000 uploads/s | p99 ms, shared machine, one run | 0.3.0, dedicated machine |
|---|--:|--:|
| 1,000 packets per request, 10% resealed | 130 | |
| 500 payers with 4,096 serials each, first copies, 90% to one payee | 245 | 130, 147, 148 |
| 80% late copies of 3 million earlier payments | 157 | |
| 90% invalid payments | 190 | |
| 10,000 balance reads and 3,000 allowance requests a second | 368 | 134, 147, 159 |
| Half of the allowances expire at once | 133 | |
| A new TLS connection for each packet, at 8,000 uploads/s, on 32 cores | 118 | 120, 120, 122 |
