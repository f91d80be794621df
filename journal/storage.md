# Storage of a shard

## Problem

The settlement tier may spend 20 us of CPU per payment over three replicas, so 6.7 us on each, with
Raft and TLS included. A payment needs four things stored: its record, the index entry for its serial,
the posting for its payee, and its allowance's usage. One RocksDB put through JNI measured 3.8 to
4.6 us, so the plain design could not fit.

## Roofline

Per payment, over three replicas. The unit costs are from this entry and from a replication benchmark.

| Work | Arithmetic | us |
|---|---|--:|
| Deciding, mostly cache misses on the allowance | 3 x 0.8 | 2.4 |
| TLS, sockets and the log for 238 bytes | | 1.8 |
| One sorted index row | 3 x 0.4 | 1.2 |
| 249 bytes into the page cache | 3 x 0.3 | 0.9 |
| The log entry's fixed cost | 2,300 us / 4,096 | 0.6 |
| Total | | 6.9 |

At 600,000 payments/s the three replicas also write 3 x (238 + 300) bytes each, about 1 GB/s. The shared
32-core machine's disk took 0.9 to 1.9 GB/s with direct I/O, so with all replicas on one disk that limit
is nearer than the CPU's.

## Options

`StorageDesignBenchmark` (added in `f713212`, removed in `9dca27d`) runs the real ledger of one replica
over each design's write path: 9 million payments, 133,000 payers (Zipf 0.5), shuffled serials, a payee
with 35%, a snapshot every 1.1 million payments, no write-ahead log, tiered compaction. CPU is that of
the whole process, compaction included. Three runs on a shared 32-core machine under heavy other load.

| Design | us of CPU per payment and replica | Bytes written per payment |
|---|--:|--:|
| Four puts per payment | 24.3, 25.6, 26.7 | 1,100 |
| Usage in memory until a snapshot: three puts | 19.2, 19.7, 20.7 | 1,020 |
| The three rows in one write batch per log entry | 16.2, 16.8, 17.1 | 990 |
| Records in segment files, the two index rows in a write batch | 11.1, 11.7, 12.4 | 330 |
| Segment files, and indexes in primitive arrays, ingested as sorted files | **3.0, 3.1, 3.5** | **300** |
| No storage: the ledger and the driver | 1.0, 1.2, 1.2 | |

The last design is shipped. Most of its gain comes from leaving out the memtable: a skip-list insert in
random order misses the cache at every level, while a sorted file is written once.

How to hand a sorted generation to RocksDB, in us of CPU per row (2 million rows, three runs):

| Single puts, unsorted | Serialized `WriteBatch` and flush | `SstFileWriter` and ingest | The same with direct buffers |
|--:|--:|--:|--:|
| 3.81 to 4.55 | 0.80 to 0.81 | **0.34 to 0.58** | 0.35 to 0.43 |

Reads after an ingest were slower (13 to 15 us against 8), because `SstFileWriter` drops its file from
the page cache. The store reads each new file once to bring it back.

## Later changes, each by itself

| Change | Effect |
|---|---|
| Counting sort by wallet instead of a radix sort of random 48-bit ids | 3.81, 4.02, 4.03 to 3.38, 3.62, 3.49 us per payment and replica, in paired runs |
| Resident filters for the ledger's rows instead of partitioned ones | apply CPU for an import of 6 million wallets fell from 400 s to 194 s a node (one run) |
| Transparent huge pages | none: 2.99 to 3.32 us without, 3.14 to 3.31 with. Not adopted |

Partitioned filters everywhere were a wrong guess. They keep memory independent of the archive's size,
which is right for the serial index. But a registration looks up absent keys in every sorted run, and
each lookup then went through the block cache several times per run.

Not built: one serial row per payer and generation. It would write several times fewer rows in the
benchmark, where each payer pays many times a second, but real payers do not, and every lookup of a copy
would need an iterator instead of a Bloom filter.

Not built: direct I/O for segments. Growing the page cache is slow on these virtual machines (a buffered
`dd` reached 200 MB/s), but it was 4 to 6% of a node's profile, and copies of recent payments are served
from that cache.

## Disk over generations

Five generations of 10,000 allowances and 120,000 payments, each retired before the next, left 8, 27, 62,
74 and 42 MB on one node. The first three looked like a leak. The last Raft snapshot keeps its segments
linked until the next one, which explains a sawtooth with the period of the snapshots.

## Mistakes

- A test flipped a bit in a table file and the read still succeeded: the block was in the cache, which
  outlives a store. The test now starts a new cache, as a restart does.
- Snapshots were first triggered by log size alone. Commands are smaller and slower than payments, so an
  import of millions of wallets would trigger none, and a restart would replay all of it. Apply time now counts too.
