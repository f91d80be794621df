# A node's memory across generations

## Problem

Over 8 generations of issue, spend, expire and retire, resident memory rose from 0.8 to 1.7 GB ([region.md](region.md)).

Each row is one run on an 8-core test VM: one node, 50,000 payers and a million payments per generation. After each retirement we
read the resident size, the committed heap and the JVM's native memory tracking. With a forced collection, the live heap was
33, 33, 30, 30, 29 and 30 MB, so no Java object leaks.

| Resident MiB after generation | 1 | 2 | 3 | 4 | 5 | 6 | 7 | Heap, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| The options and storage of 0.1.0 | 918 | 1,037 | 1,238 | 1,173 | 1,198 | 1,072 | 907 | 896, falling to 440 |
| A: `GCTimeRatio=1` (9b0f67f) | 657 | 695 | 811 | 840 | 886 | 1,020 | 928 | 268 to 388 |
| A, a fixed heap, periodic collections, `MALLOC_ARENA_MAX=2` | 737 | 851 | 984 | 1,034 | 1,044 | 1,071 | 1,077 | 512 |
| B: A, and sweeps bypass the block cache (3859a47) | 680 | 749 | 834 | 876 | 918 | 922 | 948 | 400 |
| B, a fixed heap, `MALLOC_ARENA_MAX=2` | 782 | 869 | 943 | 998 | 1,021 | | | 520 |
| C: B, and blocks of compacted files are evicted (971b5bd) | 759 | 778 | 795 | 819 | | | | 436 |
| D: C, and the native heap is trimmed every 10 s (bef9d79) | 692 | 709 | 767 | 761 | 772 | 797 | 792 | 416 to 444 |
| D, `MALLOC_ARENA_MAX=2` | 660 | 746 | 759 | 792 | 800 | 727 | 770 | 380 to 472 |

From C on, nodes also had C2. D is shipped. Its generations 8 to 11 ended at 766, 717, 767 and 758 MiB. Its peak was 772 MiB by
the second generation and 812 by the eleventh. Limiting the arenas added nothing.

## Causes

We expected the heap alone. G1 does double it when collections take over a few percent of the time, which is useless with a capped
young generation. But with a fixed heap, memory still grew by over 100 MiB per generation at first.

We then blamed the index sweep, which read rows into RocksDB's cache just before deleting them. That was only part of it. A manual trim
after B returned 9 MiB, so the memory was in use: the cache keeps the blocks of deleted files until its 256 MiB are full. After C
the same trim returned 90 MiB, so what remained was free memory in glibc's arenas.

## JVM options on two-core nodes

One cluster of 48 nodes, with 12 for each variant, at 19,000 payments/s per node. The groups' VMs differ in speed.

| Variant | CPU, % of a core | Each node's longest pause, ms |
|---|--:|--:|
| C1, default heap sizing | 66 | 30 to 93 |
| `GCTimeRatio=1`, huge pages | 68 | 51 to 96 |
| The same, `-Xms768m`, `AlwaysPreTouch` | 64 | 111 to 417 |
| The same, C2 with less inlining | 47 | 91 to 315 |

Pre-touching was rejected: G1 touches an expansion inside a pause. C2 compiled with 16% of a core during the first 15 s of load.
