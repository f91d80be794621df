# The whole region on test VMs

Servers ran on VMs with 2 cores and 8 GiB, generators on VMs with 4 or 8 cores. Their traffic goes through tunnels that use
the VMs' own cores, the round trip is about 2 ms, and the crypto roofline varied from 90 to 139 us between machines and
runs. Every figure is from one run.

## 12 nodes and 30 gateways (a279466)

| 60,000 uploads/s | p50 ms | p99 ms | max ms | Gateway CPU s | Node CPU s |
|---|--:|--:|--:|--:|--:|
| First load after the start: default copies, 45,000 wallets, 15 s | 135 | 1,771 | 2,105 | 167 | 138 |
| First copies, 6 million wallets, 30 s | 76 | 184 | 301 | 453 | 229 |
| Default copies, same cluster | 115 | 173 | 642 | 141 | 185 |
| One node down, first copies, 100,000 payers | 72 | 162 | 262 | 444 | 187 |
| One node down, default copies, 100,000 payers | 118 | 269 | 476 | 160 | 177 |

All passed every check. We expected the 360 links to be the bottleneck; write pacing ([transport.md](transport.md)) had
already removed that. The first row's p99 comes from its first two seconds. The last row misses 250 ms because of one second
with a p99 of 456 ms, whose cause we did not find; its other seconds were at 154 to 233 ms. Copies are slower than first
copies, probably because a shared-cache lookup is one more paced round trip.

## Faults at 60,000 uploads/s

One run of 200 s held the first seven faults, and another the replacement. Both passed every check. Restarted nodes came
back on a newer build.

| Fault | Worst p99 of a second |
|---|--:|
| Power loss of one node | 1,096 ms |
| One node cut off for 10 s | 1,265 ms |
| One node deaf for 10 s (one-way partition) | 1,127 ms |
| One disk limited to 10 operations/s for 15 s | 308 ms |
| One clock a year ahead for 10 s | 169 ms |
| One disk full for 20 s: a replica logged the error and stopped | 240 ms |
| Power loss of all 12 nodes, restarted at once | 23,446 ms; the longest wait was 26.5 s |
| A node replaced by an empty machine: ready 18 s after its start | 1,016 ms |

The total outage came close to P2's 30 s. Part of it was the nodes' warm-up, which 007aa30 moved to the background.

## Scaling

Five clusters ran at the same time, with 2.5 gateways per node and one generator per three nodes, first copies for 15 s.

The first attempt (19c4d6b) collapsed at 48 nodes. At 8,000 payments/s per node, p99 was 18 s and **check 1 failed**: on the
generator that we read, 491 receipts took over 30 s. Leaders lost their majorities because peers went silent, and a sampled
node had no idle CPU, with two thirds in the kernel. The write interval was capped at 40 ms, so 120 gateways sent each node
3,000 frames a second whatever the load. 0707d73 lets the cap grow by 3 ms per node, up to 100 ms. The second attempt also had
007aa30 (C1 only on nodes), so the table does not separate the two changes.

Payments/s per node, up to the slowest generator's last verdict, with the worst generator's p99 in ms:

| Nodes | Before: 8,000 offered | Before: 22,000 | After: 8,000 | After: 16,000 | After: 22,000 |
|--:|--:|--:|--:|--:|--:|
| 3 | 8,000 (625) | 21,800 (425) | 8,000 (270) | 15,900 (221) | 21,300 (632) |
| 6 | 8,000 (514) | 16,800 (2,785) | 7,900 (329) | 15,900 (310) | 19,800 (1,868) |
| 12 | 7,900 (631) | 20,300 (2,251) | 7,900 (358) | 15,800 (906) | 19,400 (2,542) |
| 24 | 7,900 (2,163) | 12,100 (17,596) | 7,900 (2,130) | 12,000 (2,378) | 14,900 (10,297) |
| 48 | 2,300 (18,268), failed | stopped | 7,900 (2,126) | 13,100 (2,132) | 12,100 (16,286) |

After the change every generator passed its own checks; the reports were not merged, so the shared payees were not checked.
The best rate per node at 48 is 68% of that at 12, against a goal of 80%. CPU per payment hardly grows: 240 us at 12 nodes
and 259 at 48 with 16,000 offered. The p99 of 2.1 s at 24 and 48 nodes is the gateways' spool timeout, so some shard stalled
for 2 s in each run, and a request waits for its slowest packet. We did not separate slow VMs from our own causes. Next:
run 48 nodes alone, and give Raft traffic its own event loop so that gateway frames cannot delay heartbeats.

## A crowd on 997 machines

955 machines, 597 of them with one core, ran `offpay simulate` (5743665) against the 42 above, after a rehearsal on 31.
400,000 phones made 696,912 payments in 2,390,013 encounters, 983,292 of them between machines. They then uploaded 6,645,993
packets at 59,954/s while two nodes and a gateway lost power and a third node was paused for 10 s. Upload latency was 80 ms
at p50, 385 ms at p99 and 10.1 s at most. The merged audit passed all ten checks, and the run took 210 s. Of the 1,000
machines, two were load generators for other runs and one was lost.

## 6 million live allowances

31 generators registering at once overloaded 12 nodes, and 17 of them gave up on HTTP 503; they were restarted one after
another. With 6,021,098 live allowances and 13.6 million archived payments, the largest node had peaked at 3,445 MiB resident
and held 3,264 MiB on disk (0707d73). No timed load followed. The overload also cost each shard 8 to 21 terms in all, so a
saturated two-core node does not keep its leadership.

## The long drain

25 minutes of the default workload at 60,000 uploads/s (19c4d6b), with 3 nodes, 2 gateways and the generator on one 8-core VM:
90 million uploads and 4 million payments passed every check at p99 118 ms. The median of the per-second p99 was 91 ms in the
first minute and 102 ms in the last, and between 91 and 123 ms in every minute. The largest node peaked at 3,691 MiB.

## Generations

A run of five full-size generations was lost with its VM, for a reason that we could not see. The next, on a shared 32-core
machine, had 150,000 payments per shard and generation. Its ledger files grew from 324 to 737 MB in four generations, and we
stopped it: space returns at a Raft snapshot, which comes about once per million payments, so it could not show a plateau.

The third had one node, 50,000 payers and 1.2 million payments per generation, and passed every check:

| Generation | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Ledger files, MB | 393 | 439 | 461 | 473 | 476 | 416 | 471 | 450 |
| Raft log, MB | 301 | 337 | 337 | 338 | 338 | 338 | 371 | 371 |
| Peak resident memory, MB | 824 | 1,068 | 1,268 | 1,382 | 1,391 | 1,703 | 1,714 | 1,732 |

Disk is flat. Resident memory is not, although it grew only 2% over the last three. G1 expanding toward its 2.5 GiB limit
would explain that, but we did not measure the live heap, so a slow leak is not ruled out.

## The second campaign

[overload.md](overload.md) and [node-memory.md](node-memory.md) have the causes of the misses above, and the runs that found them.
At most 229 VMs ran at a time. Every run below passed every check, with the reports of several generators merged.

### Scaling (bef9d79)

The same 184 VMs ran one cluster of 48 nodes, then four of 12, then the smaller sizes side by side, then 48 again, so each size
had similar neighbors. Payments/s per node, with p99 in ms; a cluster's runs are in order, and the first is cold:

| Nodes | 12,000 offered | 20,000 | 23,000 | 26,000 |
|--:|--:|--:|--:|--:|
| 3 | 11,949 (201) | 19,833 (286) | 22,669 (546) | 25,345 (802) |
| 3 | 11,970 (200) | 19,669 (510) | 22,524 (605) | 24,311 (1,510) |
| 3 | 11,944 (141) | 19,898 (193) | 22,734 (346) | 25,589 (705) |
| 6 | 11,936 (205) | 19,613 (606) | 21,360 (983) | 17,603 (15,229) |
| 6 | 11,928 (239) | 19,472 (392) | 22,485 (814) | 17,878 (15,688) |
| 12 | 11,912 (412) | 19,807 (575) | 22,451 (759) | 18,007 (15,942) |
| 12 | 11,913 (320) | 19,725 (507) | 21,160 (1,032) | 18,011 (14,983) |
| 12 | 11,807 (397) | 19,857 (840) | 22,256 (1,115) | 17,697 (14,819) |
| 12 | 11,922 (701) | 19,735 (607) | 22,047 (852) | 17,658 (14,524) |
| 24 | 11,899 (728) | 19,528 (586) | 21,576 (1,002) | 16,517 (17,875) |
| 48 | 11,760 (1,043) | 19,314 (2,589) | 16,206 (11,551) | 16,403 (18,809) |
| 48 | 11,779 (1,006) | 19,325 (918) | at 21,000: 19,654 (822) | at 20,000: 19,437 (802) |

In the last row the median gateway used 166 to 174% of a core and the median node about 120%. Three nodes do better because they have
2.67 gateways each. One leader lost its quorum, in the first run of 48 nodes at 20,000: its host took over half of the VM's CPU for
6 s. We did not profile why saturated gateways lose a fifth of their rate.

### 12 nodes and 30 gateways

A rehearsal (0ca057d, C1 on nodes) gave a p99 of 162 ms with default copies and 125 ms with first copies, and a longest wait of
1.1 s after a power loss. With that node down, default copies gave 158 ms with 100,000 payers and 230 ms with 400,000. The slow seconds
began with a snapshot, whose flush, compaction and scan nearly saturated a surviving node that also held part of the verdict cache.
That may also explain the 269 ms above. With C2 (9b0f67f) and earlier compactions (a8c04d3), which we did not separate, it was 147 to 167 ms.

The table has the final runs (ba5fa26), one on each of three clusters. On each cluster the first registered 6 million wallets, and each later one
added its own payers. The failed node always held part of the cache, and was partitioned first, so that its peers got no reset.
The longest wait in three runs with a power loss was 1.3 s.

| Workload | p50 ms | p99 ms |
|---|--:|--:|
| 5 to 40 copies | 98 to 104 | 155, 186, 175 |
| All first copies | 66 to 67 | 116, 121, 121 |
| 5 to 40 copies, one node down | 93 to 98 | 147, 167, 152 |
| All first copies, one node down | 63 to 65 | 119, 123, 118 |

### The long drain

On one 8-core VM (0ca057d), the median second of a minute had a p99 of either about 92 ms or 106 to 122 ms, with no trend: 111 in the
first minute, 92 in the 23rd and 114 in the last. The earlier 91 against 102 lies within that. We suspect the relative phase of the two
gateways' write intervals, but did not test it. On 42 VMs (488b92f) every minute was between 143 and 153 ms: 146 first and 144 last.
Five of the 1,500 seconds exceeded 250 ms.

## 0.3.0 against 0.2.0

In 0.3.0, busy gateways dispatch at multiples of 60 ms on the wall clock, and nodes use transparent huge pages. Both had been
measured only on one machine. Three sets of VMs (A, B and C; 12 nodes, 30 gateways and one 8-core generator each) ran 0.2.0 (d2b7c33) and
0.3.0 (cb94ec7) in turn, each on a new cluster: A and C began with 0.2.0, and B with 0.3.0. Every run had 60,000 uploads/s for 30 s
and 400,000 new payers, and a cluster's first run registered 6 million wallets. All 21 runs passed every check.

First copies, with values in the order A, B, C. CPU is per payment, and RSS is the peak of the largest node.

| Load | Version | p50 ms | p99 ms | max ms | Read p50 ms | Node CPU us | Gateway CPU us | RSS MiB |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| First | 0.2.0 | 67, 66, 70 | 206, 158, 176 | 442, 289, 306 | 100, 96, 100 | 82, 85, 84 | 210, 215, 220 | 1087, 1047, 1085 |
| First | 0.3.0 | 79, 79, 80 | 129, 169, 135 | 228, 265, 239 | 121, 122, 122 | 70, 74, 71 | 199, 205, 202 | 1119, 1070, 1083 |
| Second | 0.2.0 | 64, 65, 68 | 99, 104, 111 | 161, 172, 220 | 91, 96, 103 | 69, 70, 77 | 204, 208, 211 | 1255, 1238, 1241 |
| Second | 0.3.0 | 77, 73, 77 | 119, 118, 116 | 165, 175, 234 | 119, 119, 119 | 57, 54, 59 | 189, 192, 198 | 1197, 1169, 1149 |

0.3.0 saves 13 to 24% of node CPU and 5 to 8% of gateway CPU, and **is slower**: by 8 to 13 ms at p50, by 5 to 20 ms at p99 in
the second load, and by 16 to 28 ms for the median read. That matches the dispatch period, which grew from 40 to 60 ms and so adds
10 ms to the mean wait and 20 ms to the longest. We did not vary the period to confirm it.

**The gateways were poorly aligned.** After the runs, the generator measured each clock with the fastest of ten UDP round trips,
to within 2 ms. The gateways' offsets ranged from -11 to 53 ms in A, from -38 to 48 in B and from -40 to 44 in C, which is more than
a period. So the nodes' saving probably comes from fewer frames and huge pages rather than from alignment. We did not separate
these, count log entries, or run with synchronized clocks.

Later runs on the same clusters, 0.3.0 only. The failed node held part of the cache and was partitioned before its power loss.

| Run | Sets | p50 ms | p99 ms | Longest upload or read, ms |
|---|---|--:|--:|--:|
| First copies, one node down | A, B, C | 78, 74, 80 | 121, 115, 133 | 232, 238, 278 |
| First copies, power loss after 6 s | A, B, C | 82, 76, 77 | 896, 757, 769 | 1333, 1208, 1176 |
| First copies, power loss after the timed load | A | 79 | 130 | 271 |
| Default copies | B | 117 | 161 | 207 |
| Default copies, one node down | C | 120 | 163 | 239 |

A power loss took the p99 of two seconds above 250 ms. In A we first injected it too late, during the final reads, so we
restarted the node, waited until it led a shard, and repeated the run. With default copies, p50 is 13 to 27 ms above that of
ba5fa26, which ran on other VMs, and p99 is within its range. Scaling, the long drain and the state runs were not repeated.

## What would limit 600 million wallets

This is on paper. At 500,000 wallets per shard they would need 1,200 shards, above the limit of 1,024, so shards would have to
be larger: say 120 nodes with 5 million wallets each and about 3 GB of heap for allowances.

1. **Balance reads ask every shard.** Their cost, and the chance that one shard is down, grow with the shard count. Holding
   the receipt until the payee's shard acknowledges would make reads local, at the price of slower receipts.
2. **Every gateway talks to every node.** The frames that a node receives grow with the gateway count, so batching must
   wait longer: 90 ms at 48 nodes. Use fewer, larger gateways, or add a routing tier.
3. **Every shard sends transfers to every other**, so their number per second grows with the square of the shard count.
4. **A replica is copied whole**, archive included, and verified whole after a reboot. With terabytes per shard, old
   archive segments would have to move to shared storage.
5. **Registrations go to the founding shards**, and wallets never move. Found the cluster with enough shards.
