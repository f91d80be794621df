# Figures of earlier versions

The current figures are in [performance](../docs/performance.md). These are the ones of 0.1.0, on dedicated 32-core machines.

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
