# The node's JVM options

## Problem

In runs of 15 to 30 s, the C2 compiler took 10 to 43% of a node's CPU, most of it when the load began.
Nodes with a few hundred megabytes of live data reached 3 to 4.3 GiB of resident memory.

## Compiler and collector

One run each on a dedicated 32-core machine: 400,000 payers, 20 s, an 8 GiB heap limit, a young generation
of 256 MiB. Every run passed its checks.

| | G1, C2 with less inlining | G1, C1 only | Parallel, C2 with less inlining |
|---|--:|--:|--:|
| 60,000 first copies/s: node CPU per payment | 36.3 us | 36.3 us | 33.7 us |
| p99, and p99 of the first second | 550, 698 ms | **135, 214 ms** | 190, 241 ms |
| Settlement tier on 12 cores: payments/s | 646,906 | 654,460 | 688,659 |
| CPU per payment | 13.7 us | 12.4 us | **11.0 us** |
| p99 | 97 ms | 101 ms | 154 ms |
| Largest node | 2,779 MiB | 2,430 MiB | **1,089 MiB** |

The first column's first run was also the machine's first, which may explain part of its slow start.

We expected C1 alone to lose clearly at saturation. It did not: in a profile, 43% of the samples were in
the kernel or native code, and the hottest Java method waits for cache misses. C1 is shipped because it
gave the best start, which is when a reconnect storm is largest. A run of many minutes would amortize C2;
that was not measured.

Less inlining (`MaxInlineLevel=4`, `FreqInlineSize=60`, `InlineSmallCode=600`; commit `7a177e7`, removed in
`007aa30`) had taken the settlement tier from 14.8 to 11.2 us in one pair of 12 s runs on a shared machine.
Capping the young generation then gave 10.7 us, and 1.7 GiB instead of 3.9.

The Parallel collector is the cheapest and smallest, but it collects the old generation in one pause that
grows with the live allowances, and a pause of half a second starts an election. G1 stays. ZGC was not
measured.

C2 returned in `9b0f67f`, once [direct I/O](settlement-tier.md) had removed the kernel's share. On the dedicated machine, one
run each, the settlement tier took 7.2 us per payment instead of 10.8. At 60,000 payments/s for 20 s both took 36 to 37 us, because C2
spent 4.8 s compiling. Less inlining cut the compiler's time at saturation from 16 s to 5.5 s. Trap limits of 0, meant to avoid
recompilation when set-up turns into a storm, were added with it: 5.6 s in a run of 30 s, so no clear gain.

## Heap

`GCTimeRatio=4` did not stop the growth: G1 lowers its threshold for expanding while the heap is under half
of its limit. Only the limit bounds it, so that is now 2.5 GiB.

One run each with 3 nodes, on a shared 32-core machine under heavy other load. In both, a node was wiped at
15,000 first copies a second, and every check passed.

| State on each node | Heap limit | Largest node | The wiped node caught up after |
|---|--:|--:|--:|
| 6 million wallets, 100,000 live allowances | 8 GiB | 4,137 MiB | 27 s |
| 1.5 million live allowances: a node's share of 6 million on 12 nodes | 2.5 GiB | 3,513 MiB | 23 s |

## Warm-up

The warm-up first settled 100,000 payments before the replicas started, so that a restarted node would
not take leadership back cold. On a busy machine restarts then took 20 to 40 s, which is an outage when
the other members wait for that node. With C1, 5,000 payments are enough to pass the compile thresholds,
and they run beside the start of the replicas.

## Huge pages

Two clusters side by side on a shared 32-core machine, 60,000 first copies/s with 6 million wallets, one run: 23.0 us per payment without
transparent huge pages and 19.1 with them (`2530b3c`). The p99 of a snapshot's second fell from 310 to 137 ms, although later runs with a profiler
attached reached 269 again. An earlier pair had shown no gain, because a compaction took 5 us on that side.

The compiler's 1.7 us is a long tail of methods that pass their threshold during the run. Thresholds eight times as high, and less than half
as high, both left it unchanged.

A compilation log of one run lists 219 optimizing compilations on a node in those 30 s, and one discarded method. Only 35 fell in the first second;
the rest are mostly code that runs once for each entry or message. A longer warm-up of the ledger would not reach them, so it was not built.

`MaxHeapFreeRatio=100` keeps G1 from shrinking the heap, and so removed concurrent marking from a run. But side by side, in one run each, nodes took 16.7 us
against 15.0 and 2.5 GiB against 2.0.
