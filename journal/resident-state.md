# Resident allowances and accounts

## Problem

In 0.7.0 a live allowance was a heap object of about 240 bytes. With default settings, full collections began at 7 million on a node, and then all
replicas of a shard ran out of heap together, and again at each start. Each credit read its account from RocksDB on the apply thread. Point reads and CBOR
were two thirds of a top-up's apply time.

## Options

| Question | Option | Result |
|---|---|---|
| Where do records live? | A larger heap, with primitive arrays | Not built. G1 grows to half of any limit, and the limit cannot be raised for one store that is too large. |
| | A mapped scratch file | Not built. It cannot run out, but write-back stalls the writer, and a full disk is a SIGBUS. |
| | **Direct buffers of 256 KiB, pooled** | The collector would free a closed replica's pages only after its successor had loaded, hence the pool. |
| How does the index grow? | 64 open-addressing maps, as before | A rehash still grows with the data. |
| | **Linear hashing, with chains through the records** | Two bucket splits for each insertion, about 0.6 us. A load appends all records and links them in one pass. |
| Too many accounts? | Refuse registrations, or evict | Not needed: **further accounts use the store, as in 0.7.0.** No key changes sides while a store is open. |
| Who refuses an allowance? | The state machine, at a limit in the log | Not built. It needs a new command and format, and a node's limit spans its shards. |
| | A quota for each shard: limit / replicas on the node | Not built. Added shards are empty, and would take the old ones' memory. |
| | **The leader, from its members' free bytes** | Nothing is stored, and replicas of any size apply the same log. |
| CBOR | Jackson, about 0.9 us a record | 25% of a node's CPU for an allowance |
| | **A reflective codec for plain records, and Jackson for the rest** | The same bytes: a differential test, and `audit --full` on a cluster of both releases |
| Row filters and indexes | Resident, as before | They grow with every deposit, outside any limit. |
| | **Partitioned, in the block cache** | A later deposit costs 15.1 us instead of 10.9, and a registration 18.7 instead of 17.2 (medians). Accepted, because memory is then bounded. |

## Measurements

On a quiet 32-core AMD EPYC, three alternating runs of each version, with `-XX:MaxRAM=16g`. Cells are the median and the range.

**Top-ups.** Three nodes of one core, three shards, and one ledger client with 6,000 calls in flight and no cryptography. All wallets are registered, then each
phase visits them in random key order: 400,000 calls, or with 100,000 wallets 100,000 first and 500,000 later ones. The figure is one node's whole CPU for a call, in us.
The phases last 6 to 30 s, so some compaction falls into a neighbouring phase.

| Wallets | Call | 0.7.0 | Now | Gain |
|--:|---|--:|--:|--:|
| 1 million | later deposit | 60 (53-69) | 15.1 (13.9-15.8) | 4.0 |
| | later allowance | 62 (48-66) | 13.9 (12.1-14.4) | 4.4 |
| | first deposit | 71 (70-78) | 46 (29-52) | 1.6 |
| | first allowance | 54 (49-61) | 21 (20-30) | 2.6 |
| 100,000 | later deposit | 63 (61-70) | 18.7 (15.0-19.4) | 3.4 |
| | later allowance | 57 (52-65) | 22 (21-24) | 2.6 |

So the aim of 4 times holds only for wallets that the replica has seen since its start. A first call reads the profile and the latest request from RocksDB. With 20
million allowances and just after a restart, that made an allowance cost 137 to 171 us on a crowded machine, a third of it compaction. Loading both fields at the start would remove
those reads, for two more table scans. In a later call the profile is flat: apply 40%, sorting and writing rows 15 to 26%, compaction 8 to 25%.

**What each change gains by itself,** from single runs and profiles on a busy machine, in us for each call:

| Change | Deposit | Allowance | Evidence |
|---|--:|--:|---|
| Resident accounts | 79 to 74 | 56 to 51 | two runs |
| No reads of empty tables, cached status and sequence, no resolution without early writes | about 35 | about 14 | `DiskRowStore.get` in the profiles before and after |
| Codec for plain records, and fewer calls of it | about 8 | about 8 | the same for the codecs |
| Prefetched rows and direct buffers for the table file writer | about 1.5 | about 1.5 | the same for the writer thread; within the noise |

**Credits.** One ledger on a real store, in batches of 4,096. One account in 24 is a payee, so the larger row is one of three shards with 36 million wallets and 1.5 million
payees. Cold is the first 200,000 credits after a start and an eviction of the files from the page cache. In us for each credit:

| Accounts | 0.7.0 cold | Now cold | 0.7.0 warm | Now warm | Load at a start, cold |
|--:|--:|--:|--:|--:|--:|
| 1.2 million | 2.8 (2.5-3.0) | 0.31 (0.28-0.35) | 0.53 | 0.28 | 1.5 s |
| 12 million | 12.6 (12.5-14.9) | 0.53 (0.41-0.59) | 3.3 | 0.57 | 17 s |

The slowest cold batch took 137 to 175 ms, and now 2 to 4. The load is the price: 0.7.0 read no account at a start. It was timed before the one-pass linking.

**Allowances.** In the same way with three ledgers, 0.7.0 ran out of heap before 20 million in all three runs, after 21 to 29 full collections of up to 470 ms.
A real node with three shards and 5 million wallets, on four crowded cores, one run:

| Live allowances | Tables | Resident memory | Start until ready | Longest collection |
|--:|--:|--:|--:|--:|
| 2 million | 0.72 GiB | 3.3 GiB | 12 s | 64 ms |
| 20 million | 3.8 GiB | 7.4 GiB | 55 s; 37 s with one-pass linking | 19 ms |
| 25 million | 4.7 GiB | 7.7 GiB | 55 s | 20 ms |

Memory and the start are linear: 184 B and 5 us of CPU for an allowance, 80 B and 1.5 us for an account. Collections, flushes and the cost of a payment are bounded.

**A payment got dearer to apply** where payers rarely repeat: 1.1 us instead of 0.8 with 167,000 uniform payers on a shard. 0.7.0 kept 262,144 changed rows and then wrote them all in one
entry, in 30 to 100 ms. Now each entry writes the excess over the bound, in at most 24 ms.

## Wrong guesses

- **A bound of 131,072 changed rows** made a cut take 74 to 182 ms in a process without warm-up. With 65,536 and a touched heap, a cut takes 20 to 28 ms of CPU, and a process's first up to 111 ms, since it loads classes.
- **The tables were not the longest pause.** On the way to 20 million allowances, the node stopped for up to 20 s. A checkpoint waits while RocksDB would stall
  writes, which it would at 20 sorted runs, and one large merge held the only compaction thread. With those triggers off and two threads, the slowest of 5 million further calls took 1.1 s, queueing included.
- **128 MiB for a replica's write buffers** was too little once the apply thread outran the writer: with a heap of 320 MiB, two nodes had 4 and 5 full collections. It is now 256 MiB.
- Partitioning the row filters showed that verifying a table file skipped filter partitions, which the serial index has always had.

## What still grows on the heap

The outbox for a shard that is down, by about 40 B for each distinct payee, and one entry for each archive segment and snapshot file.
