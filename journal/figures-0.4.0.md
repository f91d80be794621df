# The figures that 0.4.0 published

## Performance

All figures are from `offpay bench` on 32-core AMD EPYC virtual machines with JDK 17, with the servers and the
load generator on one machine. The defaults apply: 3 replicas, fsync, TLS, 3 nodes and 2 gateways, and balance reads, allowance
requests and snapshots during the load. Every run passed every check. Unless stated, there were
three runs. The hosts had other tenants, which probably explains most of the spread. Sizing covers separate machines.

### New payments per server core

`bin/offpay bench --workload workloads/first-copies.json --report report.json`: 60,000 first copies/s for 30 s with 6 million
wallets, on dedicated machines. Three of the nine runs alternated with 0.3.0. Each version used its own load generator.
This version's runs lack the changes after `f9f1bf8`.

| | This version: median (range) | 0.3.0 | Tag `baseline` |
|---|--:|--:|--:|
| **New payments/s per busy server core** | **6,690** (5,950 to 6,950) | 6,250, 6,650, 6,690 | 3,800, 3,800, 3,900 |
| Gateway CPU per payment, us | 134 (129 to 151) | 134 to 140 | 193 to 197 |
| Node CPU per payment, us | 15.5 (14.3 to 16.9) | 15.5 to 20.4 | 61 to 68 |
| Crypto roofline, us | 106 (105 to 109) | 106 | 114 to 119 |
| Server CPU over the roofline | 1.41 (1.36 to 1.56) | 1.41, 1.42, 1.51 | 2.23, 2.29, 2.30 |
| p99, ms | 131 (129 to 134) | 131, 132, 135 | 208, 327, 371 |
| p50, ms | 66 (65 to 68) | 66 to 69 | 25 |
| Largest node, GiB resident | 1.7 to 1.9 | 1.9 to 2.1 | 4.6 to 6.3 |

On a shared machine with a busier host, three runs at `6460fcf` gave 5,010, 5,340 and 5,560 per core at p99 137 to 145 ms, which is
1.77, 1.58 and 1.61 times the roofline.

The roofline is the best time to open, verify and sign one payment on one thread of the idle machine. The same calls take up to 1.7
times as long while another tenant uses the physical core, so the ratio depends on the host.
Sampled during the runs, they took 131 to 162 us on the dedicated machines and 164 to 166 on the shared one. Server CPU was
1.01 to 1.21 times that; see `crypto_under_load_us` for its bias.
A run of 30 s writes less log than a shard's snapshot interval, so it may include no Raft snapshot.
The nodes compact the imported wallets while the generator signs packets, before the clock starts.

### Throughput

Unless they name an earlier version, the figures below are from the shared machine. Runs with four gateways had 100,000 payers and lasted 20 s;
those with 30 had the default 6 million wallets and 30 s.

| Workload | Uploads/s | Nodes + gateways | p50 ms | p99 ms | Server CPU per upload, us |
|---|--:|--:|--:|--:|--:|
| First copies | 120,000 | 3 + 4 | 72 to 94 | 153, 220, 379, 561 | 172 to 219 |
| 5 to 40 copies | 300,000 | 3 + 4 | 103 to 112 | 147, 155, 159 | 17 to 22 |
| 5 to 40 copies | 60,000 | 12 + 30 | 95 to 96 | 154, 469, 509 | 117, 124, 126 |
| First copies | 60,000 | 12 + 30 | 60 to 61 | 297, 358, 394 | 271, 272, 272 |
| Idle cluster, 15 s | 10 | 3 + 2 | 7.5, 10.3, 10.7 | 15, 26, 30 | |

With 30 gateways, the default workload costs 0.43 to 0.46 of the CPU of first copies. In one pair of 20 s runs with 100,000 payers
it cost 0.53. With 42 servers on one machine, their JIT compilers and the compaction of the set-up's data saturate it in the first second.
The two slower idle runs coincide with the second and third runs of the other workloads.

At 120,000/s, the slow seconds were all among the first eight. With 0.3.0 on a dedicated machine, that was the highest rate of first copies that held in every run. At 150,000/s, p99 was
208 ms, 365 ms, and 22 s in a run in which the host withheld CPU.

Latency under load is mostly deliberate: the dispatch period fills batches, which saves CPU.

### Settlement tier against PostgreSQL

`--tier settlement --cpus 0-11` with 400,000 payers for 20 s, alternating with PostgreSQL 18 on the same 12 cores. PostgreSQL
had a primary and two standbys with fsync and quorum commit, and settled batches of 256 payments by one set-based function on 48
connections that share no rows. Its generator had 6 other cores, and offpay's had 20. Neither side does cryptography. In the order of the runs:

| | New payments/s | p99 ms | CPU per payment, us | Follower lag, s | Disk per payment, B |
|---|--:|--:|--:|--:|--:|
| offpay | 1,239,000, 1,314,000, 1,024,000 | 153 to 205 | 8.1 to 9.3 | 0.1 to 0.3 | 180 to 181 |
| PostgreSQL | 266,000, 278,000, 236,000 | 96 to 112 | 40 to 48 | Not recorded | 198 to 200 |

The ratios are 4.7, 4.7 and 4.3. offpay writes 0.92 kB per payment over three replicas, which share one disk.

A hot payee costs nothing measurable. The same runs, with the order of the three workloads rotated:

| Share of the hottest payee | Even spread | 35% | 90% |
|---|--:|--:|--:|
| Thousands of payments/s | 1,096, 1,245, 838 | 1,239, 1,314, 1,024 | 1,278, 1,273, 1,363 |
| Node CPU per payment, us | 8.4 to 11.9 | 8.1 to 9.3 | 6.9 to 8.1 |

### Other workloads

The files in workloads/, with 105,000 wallets and at most 100,000 payers, for 20 s. Runs on 16 cores had another
run beside them. During the second and third runs the host was busier: nodes took a quarter to a half more CPU for the same work.

| Workload, at 60,000 uploads/s | Cores | p99 ms, in the order of the runs | 0.3.0, dedicated machine, 32 cores |
|---|--:|--:|--:|
| 1,000 packets per request, 10% resealed | 16 | 138, 140, 139 | |
| 500 payers with 4,096 serials each, first copies, 90% to one payee | 32 | 140, 144, 152 | 130, 147, 148 |
| 80% late copies of 3 million earlier payments | 16 | 206, 486, 247 | |
| 90% invalid payments | 16 | 192, 194, 342 | |
| 10,000 balance reads and 3,000 allowance requests a second | 32 | 168, 295, 264 | 134, 147, 159 |
| Half of the allowances expire at once | 16 | 133, 148, 145 | |
| A new TLS connection for each packet, at 8,000 uploads/s | 32, 16, 16 | 118, 1,640, 1,563 | 120, 120, 122 |

Every p99 over 250 ms in this table comes from the start of its run: the first two seconds, or up to nine with short connections on 16 cores.

With 0.2.0, `tools/measure-banking` on 24 cores of the shared machine imported 6 million funded wallets from CSV in 92 and 93 s. With 17.5 million
payments stored, a page of 1,000 entries of the hot payee's statement took 25 ms at p99, in one run.

### Faults and overload

With a leader killed at 60,000 first copies/s, the longest wait was 0.99, 1.08 and 1.09 s.

The rest of this section is one run each of 0.1.0, with 6 million wallets. Each fault lasted 5 s of the default workload.

| Fault | Worst p99 of a second | Ready after the fault's end |
|---|--:|--:|
| Leader killed | 0.9 s | 7.8 s |
| Leader paused or cut off | 1.0 s | 0.3 s |
| Leader's disk wiped | 1.0 s | 7.0 s |
| Gateway killed | 0.6 s | 18 s, including its warm-up |
| Gateway cut off from the nodes | 2.1 s | at once |
| Gateway paused | 5.0 s, the pause itself | at once |

After 30 s of 300,000 first copies/s, the backlog drained at 122,000/s with nothing lost. No server exceeded 1.5 GiB, and
the longest wait, with refusals and retries, was 72 s.

## Sizing

A region of 6 million wallets and 60,000 uploads/s runs on **12 nodes and 30 gateways, each with 2 cores and 8 GiB**. That
cluster saturates at about 260,000 first copies/s (measured before 0.3.0), so it has capacity to lose machines.

### Rules of thumb

| Resource | Plan for |
|---|---|
| Gateways | One core per 2,000 first copies/s, which is half of saturation. Size for a storm of first copies. |
| Gateway memory | 2 GiB on a two-core machine. |
| Nodes | One two-core node per 10,000 new payments/s, in multiples of three. Three such nodes saturate at 40,000 to 55,000 each. |
| Node memory | 4 GiB for the process with up to 1.5 million live allowances on its replicas, and as much again for the page cache. |
| Node disk | On each replica, 180 to 320 B per payment until its retention ends (less with more payments per allowance), and about 1.5 kB per wallet with a live allowance, Raft log included. |
| Network | Round trips well under 400 ms. A slower peer counts as silent. |

For example, 10 million payments a day, kept for 100 days, take up to 960 GB over three replicas: 80 GB on each of 12 nodes.

### Measurements

The figures are from `offpay bench --cluster` on test VMs with 2 cores and 8 GiB, with generators on 8-core VMs. Every run
passed every check. The VMs' network is tunnelled through the same cores, with a round trip of about 2 ms, and their speed varied
by up to 2x. Performance has the figures for one large machine.

The section "The region" was measured on 0.3.0. The rules of thumb, the chart and the sections "Long drain", "Scaling" and
"State" are from 0.2.0 or earlier.

#### The region

12 nodes, 30 gateways, at least 6 million wallets and 400,000 payers, at 60,000 uploads/s for 30 s. A row's runs were on different
clusters. The gateways' clocks differed by up to 86 ms.

| Workload | Runs | p50 ms | p99 ms |
|---|--:|--:|--:|
| All first copies, a new cluster's first load | 3 | 79 to 80 | 129, 169, 135 |
| All first copies, its second load | 3 | 73 to 77 | 119, 118, 116 |
| All first copies, one node down | 3 | 74 to 80 | 121, 115, 133 |
| 5 to 40 copies | 1 | 117 | 161 |
| 5 to 40 copies, one node down | 1 | 120 | 163 |

In the second load, a payment took 189 to 198 us of gateway CPU and 54 to 59 us of node CPU. In all runs, the busiest shard did
at most 1.2 times the mean work, and no node exceeded 1,440 MiB resident. When a node lost its network and power at 60,000 first
copies/s, the longest wait of any upload or read in three runs was 1.3 s.

#### Long drain

One run of 25 minutes (`workloads/long-drain.json`) had a p99 of 149 ms and a longest wait of 391 ms. The median second had a p99 of
146 ms in the first minute, 144 ms in the last, and at most 153 ms in any.

#### Scaling

A new cluster gets 15 s of warm-up load, then runs of 20 s at 20,000 to 26,000 first copies/s per node, from one generator per three
nodes. The table gives each cluster's best run, counted up to the last verdict, from the merged report.

| Nodes | Gateways | Clusters | Highest first copies/s | Per node | p99 of those runs, s |
|--:|--:|--:|--:|--:|--:|
| 3 | 8 | 3 | 73,000 to 77,000 | 24,300 to 25,600 | 0.7 to 1.5 |
| 6 | 15 | 2 | 128,000 to 135,000 | 21,400 to 22,500 | 0.8 to 1.0 |
| 12 | 30 | 4 | 254,000 to 269,000 | 21,200 to 22,500 | 0.8 to 1.1 |
| 24 | 60 | 1 | 518,000 | 21,600 | 1.0 |
| 48 | 120 | 2 | 927,000 to 943,000 | 19,300 to 19,700 | 0.8 to 2.6 |

Throughput per node at 48 nodes is at least 86% of that at 12. The gateways' CPU is the limit. Beyond it, refusals and retries
lower the rate by up to a quarter. At 48 nodes, batching alone takes p99 to about 250 ms under load.

#### State

| Run (one each) | Measured |
|---|---|
| 6 million live allowances on 12 nodes, then 60,000 first copies/s | p99 171 ms. The largest node peaked at 2,166 MiB resident and held 2,092 MiB on disk. |
| 11 generations of a million payments, each issued, spent, expired and retired (`--generations 11`, one node on an 8-core VM) | Resident memory was 692 and 709 MiB after the first two, then between 717 and 797, and 758 after the last. Ledger files stayed between 91 and 325 MB, and the Raft log, from the second on, between 438 and 539 MB. |
