# Figures of each release

The current figures are in [performance](../docs/operation/performance.md). Those that 0.4.0 published are in [figures-0.4.0.md](figures-0.4.0.md). The first here are the ones of 0.1.0, on dedicated 32-core machines.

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

## 0.5.0

Each benchmark had its own dedicated 32-core AMD EPYC machine. No warm-up runs; all runs are listed, in order. None was repeated.

### Settlement tier (3c8e37ae) alternating with PostgreSQL 18.6 (conda-forge)

    baselines/postgres/run --cpus 0-11 --generator-cpus 12-17 --duration-s 20 --copies 1 --batch-size 256
    taskset -c 12-31 bin/offpay bench --tier settlement --cpus 0-11 --workload w.json --report r.json
    w.json: {"wallet_count":405000,"payer_count":400000,"copies":{"min":1,"max":1},"phases":[{"duration_s":20,"uploads_per_s":60000}]}  (closed loop)

| Run | Passed | New payments/s | Server CPU us/payment | Per busy core | p50/p99/max ms | Worst second's p99 (seconds > 250 ms) | Follower or replay lag s | Disk B/payment | Node/gateway RSS MiB | Roofline us | vCPU wait s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| PostgreSQL 1 | yes | 242,205 | 41.29 | 24,219 | -/89.1/- | | 8.9 | 198.6 | | | 0.46 |
| offpay 1 | yes | 1,106,532 | 7.00 | 142,673 | 46.1/150.7/294.4 | 271.6 (1) | 0.10 | 176.5 | 2336/918 | 75.7 | 3.21 |
| PostgreSQL 2 | yes | 339,339 | 32.52 | 30,750 | -/78.3/- | | 10.1 | 200.4 | | | 0.08 |
| offpay 2 | yes | 1,124,222 | 6.10 | 163,817 | 47.0/153.7/318.2 | 255.6 (2) | 0.11 | 177.8 | 2397/920 | 76.0 | 0.78 |
| PostgreSQL 3 | yes | 352,191 | 31.58 | 31,666 | -/76.8/- | | 9.4 | 200.8 | | | 0.07 |
| offpay 3 | yes | 1,097,107 | 6.77 | 147,482 | 46.7/122.3/207.1 | 181.8 (0) | 0.16 | 177.0 | 2341/915 | 74.7 | 0.34 |

Throughput ratios by pair: 4.57, 3.31, 3.12; of the medians 3.26 (it was 4.7, 4.7, 4.3 for 0.4.0, on another machine). CPU ratios: 5.9, 5.3, 4.7.
PostgreSQL from warm-up to the end of replay: 171,838, 226,289, 235,429 payments/s at 46.01, 36.68, 35.28 us.
Busy cores of 12: PostgreSQL 10.0, 11.0, 11.1; offpay 7.7, 6.9, 7.4 (generator 1.6 to 1.7), so the tier did not saturate its cores; the limit was not identified.
0.4.0's tier was not run here. The tier has no reads and no tickets, and its report has no setup_allowance_* fields.

### First copies at 100,000/s, 6 million wallets, 3 nodes + 2 gateways: 0.4.0 (1ba53ae) and 0.5.0 (8c6a3550)

    bin/offpay bench --workload w.json --report r.json
    w.json: {"copies":{"min":1,"max":1},"phases":[{"duration_s":30,"uploads_per_s":100000}]}

| Run | Passed | New payments/s | Gateway us | Node us | Per server core | Upload p50/p99/max ms | Worst second's p99 (seconds > 250 ms) | Read p99 | Allowance p99 | Roofline / under load us | Node/gateway RSS MiB | Disk B/payment | setup_allowance_cpu_s | vCPU wait s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.4.0 1 | yes | 68,283 | 220.0 | 20.8 | 4,153 | 3,275/27,214/36,045 | 33,423 (30) | 1,937 | 1,878 | 164.2/185.3 | 2020/1682 | 198.9 | | 2,039 |
| 0.5.0 1 | yes | 99,146 | 127.7 | 14.0 | 7,056 | 97.2/167.3/254.6 | 207.0 (0) | 207.7 | 189.1 | 80.0/116.1 | 2357/1023 | 203.7 | 261.3 | 355 |
| 0.4.0 2 | yes | 99,161 | 188.4 | 14.6 | 4,928 | 89.6/195.1/354.8 | 265.5 (1) | 226.9 | 210.6 | 163.9/175.8 | 2056/1035 | 214.1 | | 240 |
| 0.5.0 2 | yes | 99,223 | 117.9 | 11.7 | 7,716 | 88.6/135.6/196.6 | 145.8 (0) | 166.3 | 159.4 | 79.1/108.1 | 2266/1031 | 210.9 | 254.7 | 60 |
| 0.4.0 3 | yes | 99,237 | 143.2 | 14.3 | 6,350 | 70.8/139.1/255.2 | 168.4 (0) | 160.0 | 157.1 | 105.6/156.6 | 1895/1026 | 207.1 | | 5.4 |
| 0.5.0 3 | yes | 99,092 | 96.3 | 9.3 | 9,466 | 81.7/134.1/187.9 | 161.3 (0) | 161.9 | 159.5 | 74.7/94.5 | 2309/1028 | 208.8 | 185.8 | 0.3 |

Every 0.5.0 run: ticket_share 0.979, setup_allowance_count 400,740, setup_ticket_count 80,148,000.
Per-core ratios by pair: 1.70, 1.57, 1.49; of the medians 1.57. The host withheld CPU at first and less in each later run (vCPU wait, over the
whole run), which favours 0.5.0, the second of each pair. Pair 3 (1.49) is the least disturbed. 0.4.0's run 1 had 252,663 retries; the others none.

### phones.json, 3 nodes + 4 gateways: 0.4.0 (1ba53ae) and 0.5.0 (8c6a3550)

    bin/offpay bench --workload ../shared/workloads/phones.json --gateways 4 --report r.json

| Run | Passed | New payments/s | Gateway us | Node us | Per server core | Upload p50/p99/max ms | Worst second's p99 (seconds > 250 ms) | Read p99 | Allowance p99 | Roofline / under load us | Node/gateway RSS MiB | Disk B/payment | setup_allowance_cpu_s | vCPU wait s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.4.0 1 | yes | 10,600 | 407.4 | 115.1 | 1,914 | 104.6/140.0/209.9 | 157.2 (0) | 149.6 | 147.6 | 106.2/122.9 | 1909/964 | -305.6 | | 1.3 |
| 0.5.0 1 | yes | 10,601 | 309.7 | 76.3 | 2,591 | 106.6/166.3/251.4 | 207.7 (0) | 150.3 | 148.5 | 77.7/90.3 | 2272/964 | 368.3 | 213.7 | 0.8 |
| 0.4.0 2 | yes | 10,605 | 449.3 | 172.3 | 1,609 | 105.2/146.6/208.9 | 167.6 (0) | 151.0 | 149.6 | 107.2/135.1 | 1905/964 | 13.9 | | 2.2 |
| 0.5.0 2 | yes | 10,598 | 299.5 | 80.6 | 2,631 | 106.8/159.0/201.6 | 182.1 (0) | 150.1 | 148.2 | 75.4/90.7 | 2391/967 | 384.1 | 200.3 | 90 |
| 0.4.0 3 | yes | 10,601 | 516.0 | 134.6 | 1,537 | 118.7/510.7/1,100.8 | 839.7 (2: seconds 0, 1) | 491.3 | 484.1 | 131.7/161.7 | 1928/961 | 100.2 | | 1,086 |
| 0.5.0 3 | yes | 10,594 | 333.1 | 77.8 | 2,434 | 109.6/180.2/229.6 | 200.4 (0) | 150.4 | 147.6 | 75.6/105.7 | 2298/963 | 369.6 | 230.1 | 336 |

Every run: 59,741 to 59,802 uploads/s, no retries. Every 0.5.0 run: ticket_share 0.979, setup_allowance_count 400,084, setup_ticket_count 80,016,800.
Per-core ratios by pair: 1.35, 1.64, 1.58; of the medians 1.61. Pair 1 (1.35) is the least disturbed.
0.5.0's upload p99 (159 to 180 ms) is above that of 0.4.0's undisturbed runs (140, 147).
0.4.0's disk figures (one negative) suggest that compaction of set-up data ran in its timed window, which would inflate its node CPU; not verified.

### First copies at 350,000/s, 6 million wallets, 3 nodes + 4 gateways: 0.5.0 (8c6a3550) alone

    bin/offpay bench --workload w.json --gateways 4 --report r.json
    w.json: {"copies":{"min":1,"max":1},"phases":[{"duration_s":30,"uploads_per_s":350000}]}

| Run | Passed | New payments/s | Gateway us | Node us | Per server core | Upload p50/p99/max ms | Worst second's p99 (seconds > 250 ms) | Read p50/p99 | Allowance p99 | Roofline / under load us | Node/gateway RSS MiB | Retries | setup_allowance_cpu_s | vCPU wait s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | yes | 170,396 | 129.4 | 12.8 | 7,031 | 11,305/42,369/55,149 | 48,366 (30) | 5,124/30,294 | 30,228 | 76.7/111.6 | 2523/1135 | 776,967 | 237.8 | 326 |
| 2 | yes | 189,653 | 126.4 | 10.6 | 7,299 | 11,280/38,371/49,742 | 42,992 (30) | 5,124/30,097 | 30,114 | 78.2/117.2 | 2400/1118 | 695,985 | 238.2 | 82 |
| 3 | yes | 200,380 | 123.4 | 9.9 | 7,502 | 9,994/35,226/46,662 | 40,501 (30) | 5,116/29,213 | 28,918 | 77.2/115.4 | 2356/1124 | 615,739 | 239.0 | 52 |

Every run: ticket_share 0.979, setup_allowance_count 402,643, setup_ticket_count 80,528,600, 192 disk bytes per payment.
350,000/s was not sustained: these are rates under overload, with 24 to 26 busy server cores. The highest sustainable rate was not measured.
Reads and allowance requests stalled too. Their p50 of 5.12 s matches the client's 5 s timeout plus one retry; the cause was not investigated.

### Test VMs

The dedicated machines' roofline of 75 us, against 19 on the test VMs, showed that they ran no batch verification. We had tuned on AVX-512 all along;
[batch-verification.md](batch-verification.md#avx2-after-all) has the consequence. These runs are from builds shortly before `8c6a3550`. Server CPU per payment in us:

| Workload | Cores | 0.5.0 | 0.4.0 |
|---|--:|--:|--:|
| 100,000 first copies/s, on different VMs | 32 | 56.1 | 187.8 |
| 60,000/s | 32 | 67.5 | 189.7 |
| `phones.json`, before the last savings | 32 | 398 | 656 |
| 20,000/s | 8 | 96, 95, 104 | 232, 214, 226 |
| HPKE alone | 8 | 118, 189, 195 | 128, 190, 204 |
| 2% bad signatures | 8 | 130, 104, 104 | 263, 233, 231 |
| `UseAVX=2`, with the library | 8 | 161, 183, 73 | 225, 225, 159 |
| Large requests, slow links | 8 | 230, 220, 250 | 414, 352, 453 |
| Late copies | 8 | 530, 582, 658 | 872, 855, 955 |
| Many reads | 8 | 386, 362, 408 | 626, 633, 683 |

At 350,000/s the slow seconds were the first and that of an audit's cut. Six nodes and eight gateways with two cores had a p99 of 253 ms at
150,000/s and 482 ms at 200,000/s. Twelve and thirty had 709 ms in their first load, 300,000/s. The independent checker found no violation in 600,000 uploads
while nodes, a gateway, and then all five servers lost power.

The crowd of 400,000 phones ran on 955 one-core VMs against 42 servers (`f8c0efd7`). A first run ended before its faults began, and was not audited. In the
second, on the same cluster, two nodes and a gateway lost power and a node was paused for 10 s; all 12 checks passed.

### As published: New payments per server core

`bin/offpay bench --workload workloads/first-copies-100k.json` offers 100,000 first copies/s. The cost depends on whether the processor
runs [batch verification](../docs/internals/batch-verification.md). The gain is over 0.4.0, timed alternately on the same machine.

| Signatures | Machine, first copies/s | Server CPU per payment, us | Per core, median | p99 ms | Gain |
|---|---|--:|--:|--:|--:|
| AVX-512 | 32-core test VM, 100,000 | 56 | 17,800 | 133 | |
| AVX-512 | 32-core test VM, 60,000 | 68 | 14,800 | 132 | 2.8 |
| AVX2 | Dedicated 32 cores, 100,000 for 15 s, 55,000 wallets | 80, 76, 77 | 13,000 | 150 to 170 | 2.3, 2.0, 2.2 |
| Library | Dedicated 32 cores, 100,000, 6 million wallets | 142, 130, 106 | 7,700 | 134 to 167 | 1.7, 1.6, 1.5 |

Issuing an allowance costs about 510 us, of which its 200 tickets take 65 to 91. That adds 2.5 us to each payment if all serials are spent,
and 50 us if 10 are. With AVX-512, four gateways and 6 million wallets, one run of 350,000 first copies/s took 51 us each at p99 287 ms.
With the library, the dedicated machine settled 170,000 to 200,000 of them a second, and reads waited for seconds.

### As published: Short connections

`workloads/phones.json` has 60,000 uploads/s on short TLS connections, of which 10,600 are new payments. With four gateways on a dedicated
32-core machine and the library's verification, a new payment costs **380, 386 and 411 us**, or 2,600 a second per core, at p99 159 to 180 ms.
The gain is 1.35 to 1.64. TLS handshakes and the kernel are the largest costs.

### As published: Other workloads

8-core test VMs with AVX-512, 55,000 wallets and 20,000 uploads/s. Each of the three runs alternated with 0.4.0.

| Workload | Server CPU per payment, us | Gain |
|---|--:|--:|
| First copies | 96, 95, 104 | 2.2 to 2.4 |
| 2% bad signatures under valid tickets | 130, 104, 104 | 2.0 to 2.2 |
| 99% bad signatures | | 1.3 |
| HPKE packets alone | 118, 189, 195 | 1.0 to 1.1 |
| Short connections, large requests, slow links | 230, 220, 250 | 1.6 to 1.8 |
| Short connections, late copies | 530, 582, 658 | 1.5 to 1.6 |
| Short connections, many reads | 386, 362, 408 | 1.6 to 1.7 |

The worst p99 of the last three rows was 269, 154 and 826 ms. Latency under load is mostly deliberate: the
[dispatch period](../docs/internals/internal-rpc.md#dispatch-period) fills batches, which saves CPU.

### As published: Faults and overload

Three runs each at 20,000 uploads/s on 8-core test VMs:

| Fault | Effect |
|---|---|
| Leader killed | The worst second has a p99 of 157 to 295 ms. The node is ready 7 to 9 s later. |
| Leader paused | The longest wait is 0.9 to 1.1 s. |
| Node returns | No second has a p99 over 247 ms. |

One two-core gateway, which holds 34,000 first copies/s at p99 201 ms:

| Condition | Effect |
|---|---|
| 56,000, 140,000 and 280,000 offered a second | 26,800, 30,000 and 29,000 settle a second. |
| 12,000/s beside 64 junk connections | p99 273, 215 and 228 ms |
| 12,000/s with 10% of connections abandoned | p99 138 to 144 ms |
| Restart | It serves after 2.9 to 3.5 s. |

## 0.6.0 before its last tuning

Each benchmark had its own dedicated 32-core AMD EPYC machine with AVX2 only. No warm-up runs; all runs are listed, in order.
[sync-message.md](sync-message.md#result) has the storm of real phones. Runs with 6 million wallets and with AVX-512 were not repeated.

### First copies at 100,000/s, 3 nodes + 2 gateways: 0.4.0 (1ba53ae) and 0.6.0

    bin/offpay bench --workload w.json --report r.json
    w.json: {"wallet_count":55000,"payer_count":50000,"payee_count":5000,"copies":{"min":1,"max":1},"phases":[{"duration_s":15,"uploads_per_s":100000}]}

| Run | Passed | New payments/s | Gateway us | Node us | Upload p50/p99/max ms | Retries | Roofline us | vCPU wait s |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 0.4.0 1 | yes | 84,965 | 194.0 | 24.2 | 684/6,300/10,322 | 24,577 | 106.6 | 315 |
| 0.6.0 1 | yes | 98,681 | 42.7 | 11.6 | 83/134/189 | 0 | 32.5 | 18.6 |
| 0.4.0 2 | yes | 98,747 | 147.8 | 14.3 | 72/136/202 | 0 | 106.7 | 7.9 |
| 0.6.0 2 | yes | 98,899 | 44.9 | 10.9 | 82/132/179 | 0 | 26.9 | 7.0 |
| 0.4.0 3 | yes | 98,740 | 138.1 | 12.7 | 69/136/176 | 0 | 107.4 | 2.6 |
| 0.6.0 3 | yes | 98,654 | 44.8 | 10.8 | 82/129/168 | 0 | 25.1 | 0.8 |

Per-core ratios by pair: 4.02, 2.91, 2.71; of the medians 2.92. Pair 3 is the least disturbed.

### Short connections, 3 nodes + 4 gateways: 0.5.0 (5838faf) with phones.json, 0.6.0 with phones-datagram.json

Both files were shortened to 15 s, 55,000 wallets and 50,000 payers: 900,000 uploads and 169,000 new payments. No run had a retry.

| Run | Passed | Gateway us | Node us | Upload p50/p99/max ms | Roofline us | vCPU wait s |
|---|---|--:|--:|--:|--:|--:|
| 0.5.0 1 | yes | 269.7 | 81.4 | 120/197/236 | 41.2 | 5.0 |
| 0.6.0 1 | yes | 237.6 | 60.9 | 93/156/223 | 32.9 | 2.5 |
| 0.5.0 2 | yes | 254.0 | 74.1 | 116/196/231 | 39.1 | 1.6 |
| 0.6.0 2 | yes | 217.1 | 59.7 | 90/142/220 | 25.4 | 0.7 |
| 0.5.0 3 | yes | 253.6 | 71.9 | 118/196/230 | 39.3 | 0.6 |
| 0.6.0 3 | yes | 223.8 | 56.6 | 90/141/226 | 23.8 | 0.6 |

Per-core ratios by pair: 1.18, 1.19, 1.16. Datagrams carried 90% of 0.6.0's uploads, with no repeat or fallback. The gain is far below that of real phones;
these runs were not profiled. `phones.json` and the settlement tier were not measured with 0.6.0.

### First copies at 350,000/s, 6 million wallets, 3 nodes + 4 gateways: 0.6.0 (50f03c3) alone

One run of 30 s on a 32-core test VM with AVX-512 passed every check: 347,184 new payments/s, p50 76 ms, p99 350 ms, gateways 44.7 us and nodes 10.7 us.
The first two seconds had a p99 of 575 and 382 ms, and no later one over 242 ms.

In the runs at 100,000/s, the host withheld CPU from the first run of 0.4.0: see its vCPU wait.

## 0.6.0

Each benchmark had its own dedicated 32-core AMD EPYC machine with AVX2 only. No warm-up runs; all runs are listed, in order, and all passed their checks.
The vCPU wait is the CPU time that the host withheld over a whole run, set-up included.

### Real phones: 0.5.0 (5838faf) and 0.6.0 (13f6ccd)

The storm of [sync-message.md](sync-message.md#result): 9,000 phones, 1,200 a second, 3 nodes and 4 gateways. Storm 1 is cold. No phone retried.

| Run | Gateways + nodes, us per phone: storm 1 | Storm 2 | Storm 3 | Storm 3: buyer p50/p99 ms | Seller | All phones | vCPU wait s |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.5.0 1 | 2,402 + 1,166 | 2,080 + 1,045 | 1,882 + 1,023 | 986/1,767 | 1,421/2,382 | 1,000/1,876 | 24 |
| 0.6.0 1 | 678 + 427 | 627 + 328 | 586 + 284 | 116/164 | 225/292 | 119/253 | 34 |
| 0.5.0 2 | 2,296 + 1,090 | 1,968 + 955 | 2,010 + 1,060 | 921/1,457 | 1,364/2,390 | 930/1,649 | 37 |
| 0.6.0 2 | 758 + 478 | 615 + 271 | 578 + 281 | 116/162 | 228/351 | 118/256 | 73 |
| 0.5.0 3 | 2,411 + 1,194 | 2,163 + 994 | 2,214 + 1,153 | 1,004/1,655 | 1,477/2,462 | 1,015/1,841 | 60 |
| 0.6.0 3 | 700 + 452 | 630 + 291 | 525 + 250 | 114/164 | 225/307 | 116/251 | 31 |

A phone costs 30, 28 and 23% of 0.5.0's in storm 3, and 31, 30 and 29% in storm 2. The target of a third is met, and the aim of a fifth is not.
In the cold storm the buyers' p99 was 207, 326 and 207 ms, so one of nine storms missed the target of 250 ms. Against the build before the last tuning,
on another machine, the median cost fell from 1,021 to 859 us and a buyer's p50 rose from 81 to 116 ms.

### Short connections, in the same runs

    bin/offpay bench --gateways 4 --workload w.json --report r.json
    w.json: phones.json or phones-datagram.json, with "wallet_count":55000,"payer_count":50000

| Run | Workload | Gateway us | Node us | Upload p50/p99/max ms | Read p50/p99 | Allowance p50/p99 |
|---|---|--:|--:|--:|--:|--:|
| 0.5.0 1 | phones | 276.1 | 78.3 | 117/197/235 | 122/205 | 121/203 |
| 0.6.0 1 | phones | 291.6 | 49.8 | 94/145/228 | 75/124 | 163/213 |
| 0.6.0 1 | phones-datagram | 168.5 | 47.3 | 103/155/242 | 106/155 | 164/215 |
| 0.5.0 2 | phones | 256.3 | 64.8 | 113/194/232 | 119/203 | 118/201 |
| 0.6.0 2 | phones | 314.4 | 62.7 | 95/145/230 | 76/126 | 164/214 |
| 0.6.0 2 | phones-datagram | 175.5 | 50.2 | 103/155/243 | 106/155 | 165/217 |
| 0.5.0 3 | phones | 283.4 | 79.3 | 120/198/233 | 122/204 | 122/203 |
| 0.6.0 3 | phones | 286.6 | 49.0 | 93/143/229 | 74/124 | 162/212 |
| 0.6.0 3 | phones-datagram | 180.8 | 53.4 | 104/155/245 | 107/155 | 165/217 |

`phones.json` costs 96, 117 and 93% of 0.5.0's, which is no measurable change: in every pair the nodes are cheaper and the gateways dearer.
`phones-datagram.json` costs 61, 70 and 65% of 0.5.0's `phones.json`, and misses the target of a half. An allowance takes 42 ms longer at p50.

### Real phones with UDP silently dropped: 0.5.0 and 0.6.0 (545f377)

A preloaded library connected each UDP socket of the phones' process to a loopback socket that nothing read, so no datagram reached a gateway and no
ICMP error came back. It redirected 120,000 sockets in each run of 0.6.0. No phone retried.

| Run | Gateways + nodes, us per phone: storm 1 | Storm 2 | Storm 3 | Storm 3: buyer p50/p99 ms | Seller | vCPU wait s |
|---|--:|--:|--:|--:|--:|--:|
| 0.5.0 1 | 2,214 + 1,086 | 1,938 + 953 | 1,892 + 1,046 | 923/1,517 | 1,304/2,292 | 7.8 |
| 0.6.0 1 | 1,164 + 487 | 1,018 + 305 | 997 + 294 | 1,153/1,226 | 245/1,238 | 3.2 |
| 0.5.0 2 | 2,145 + 980 | 2,044 + 1,040 | 1,927 + 996 | 989/1,848 | 1,433/2,672 | 4.2 |
| 0.6.0 2 | 1,064 + 428 | 971 + 280 | 938 + 288 | 1,151/1,212 | 245/1,220 | 1.1 |
| 0.5.0 3 | 2,353 + 1,063 | 2,011 + 998 | 1,843 + 956 | 906/1,496 | 1,326/2,257 | 5.1 |
| 0.6.0 3 | 1,141 + 420 | 983 + 268 | 957 + 277 | 1,151/1,228 | 246/373 | 2.6 |

Storm 3 costs 44, 42 and 44% of 0.5.0's, within the target of 60%. But a buyer's p50 is 160 to 245 ms longer than with 0.5.0, and a second longer than with UDP open.

### Settlement tier (7d4c0a8), alternating with 0.5.0's and PostgreSQL 18.6

The commands and the workload are those of 0.5.0, above.

| Run | New payments/s | Server CPU us/payment | Busy cores | p99 ms | Follower or replay lag s | Disk B/payment | vCPU wait s |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.5.0 1 | 774,532 | 8.01 | 6.2 | 280 | 0.11 | 180 | 1.8 with the next |
| PostgreSQL 1 | 306,297 | 35.86 | 11.0 | 85 | 8.5 | 199 | |
| 0.6.0 1 | 1,043,954 | 6.58 | 6.9 | 123 | 0.10 | 180 | 0.4 |
| 0.5.0 2 | 1,098,295 | 6.54 | 7.2 | 173 | 0.11 | 176 | 0.4 with the next |
| PostgreSQL 2 | 327,437 | 32.93 | 10.8 | 80 | 7.2 | 200 | |
| 0.6.0 2 | 1,171,728 | 6.10 | 7.1 | 142 | 0.04 | 178 | 0.4 |
| 0.5.0 3 | 918,142 | 6.17 | 5.7 | 165 | 0.21 | 179 | 0.3 with the next |
| PostgreSQL 3 | 324,558 | 34.33 | 11.1 | 82 | 10.3 | 200 | |
| 0.6.0 3 | 865,394 | 7.21 | 6.2 | 133 | 0.04 | 178 | 8.3 |

Throughput over PostgreSQL's by pair: 3.41, 3.58 and 2.67; of the medians 3.22. The third pair is below the target of 3. CPU ratios: 5.5, 5.4 and 4.8.
The ratio of the medians for 0.5.0 was 2.83 here. Neither release saturates its 12 cores; the limit was not identified.

### First copies at 100,000/s, 6 million wallets, 3 nodes + 2 gateways: 0.4.0 (1ba53ae) and 0.6.0 (5264535)

    bin/offpay bench --workload workloads/first-copies-100k.json --report r.json

| Run | New payments/s | Gateway us | Node us | Upload p50/p99/max ms | Worst second's p99 | Read p99 | Allowance p99 | Roofline us | Node/gateway RSS MiB | setup_allowance_cpu_s | vCPU wait s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.4.0 1 | 99,125 | 143.3 | 11.5 | 69/139/265 | 169 | 152 | 149 | 107.8 | 2019/1033 | | 2.6 |
| 0.6.0 1 | 99,148 | 41.8 | 10.4 | 81/133/169 | 147 | 107 | 164 | 24.9 | 3092/1079 | 163.6 | 1.2 |
| 0.4.0 2 | 99,215 | 152.7 | 12.3 | 71/139/224 | 153 | 152 | 152 | 107.7 | 2080/1031 | | 9.6 |
| 0.6.0 2 | 99,020 | 41.4 | 9.9 | 80/132/216 | 157 | 106 | 166 | 24.9 | 3100/1089 | 176.5 | 6.8 |
| 0.4.0 3 | 99,178 | 149.1 | 12.2 | 70/140/185 | 166 | 153 | 150 | 106.0 | 1867/1016 | | 2.4 |
| 0.6.0 3 | 99,090 | 40.0 | 9.0 | 80/132/181 | 137 | 103 | 163 | 23.8 | 3083/1091 | 175.5 | 1.6 |

Per-core ratios by pair: 2.97, 3.22 and 3.29; of the medians 3.14. No run had a retry. Each set-up of 0.6.0 issued 400,740 allowances with 200 tickets each,
at 408, 440 and 438 us. A node's RSS is about 780 MiB above that of 0.5.0's runs on this workload; the cause was not investigated.

### The same for 20 s with 55,000 wallets and 50,000 payers: 0.5.0 (5838faf) and 0.6.0 (85b104e)

| Run | Gateway us | Node us | Upload p50/p99/max ms | Roofline us | vCPU wait s |
|---|--:|--:|--:|--:|--:|
| 0.5.0 1 | 75.6 | 16.2 | 111/208/322 | 41.2 | 20.2 |
| 0.6.0 1 | 49.8 | 12.1 | 86/137/170 | 25.0 | 4.6 |
| 0.5.0 2 | 70.7 | 12.3 | 105/154/197 | 39.8 | 3.5 |
| 0.6.0 2 | 49.0 | 11.8 | 85/133/175 | 25.2 | 1.4 |
| 0.5.0 3 | 59.6 | 11.7 | 93/146/187 | 38.7 | 0.3 |
| 0.6.0 3 | 42.1 | 9.4 | 80/129/170 | 25.0 | 0.9 |

A first copy costs 67, 73 and 72% of 0.5.0's. Both releases became cheaper from run to run, 0.6.0 from 62 to 52 us, so the ratios are more reliable than the costs.
