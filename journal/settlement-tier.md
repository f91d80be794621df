# The settlement tier against PostgreSQL

## Problem

Release 0.1.0 settled 1.6 times as many payments as PostgreSQL on 12 cores, against a goal of 3, and left a third of the cores
idle. A profile with kernel frames showed where a saturated node's CPU went:

| Share | Work |
|--:|---|
| 23% | `write` calls of the log and the archive, nearly all of it zeroing new pages of the page cache. These virtual machines return free memory to their host, so every new page faults there. |
| 18% | One serial index row per payment: sorting, JNI, the table file, compaction |
| 12% | Cache misses in the lookup of the allowance |

## Roofline of the disk

`fio`, nine writers, `fdatasync` after each write; MB/s and CPU seconds per GB:

| | Shared machine, 512 KiB | Dedicated machine, 1 MiB, two runs |
|---|--:|--:|
| Buffered append | 1,293 and 0.8 | 1,292 and 4.1; 2,214 and 0.5 |
| Direct append | 985 and 0.6 | 2,471 and 0.2; 2,287 and 0.2 |
| Direct overwrite | 1,609 and 0.3 | 2,731 and 0.1; 2,404 and 0.2 |

Three replicas on one disk wrote 1.5 kB per payment, so these disks allow 0.7 to 1.7 million payments/s. The dedicated machine
also slowed to about 750 MB/s after 10 GB of new data, which `fio` with deletions between its runs did not show.

## Changes, each added to those above it

One 15 s run each on 12 cores of a shared 32-core machine, 400,000 payers. Runs of one version differ by about 10%.

| Change | Payments/s | us per payment | Disk busy |
|---|--:|--:|--:|
| 0.1.0 | 405,000 | 20.6 | 58% |
| Direct I/O; segment checksums computed while writing (`693be31`) | 654,000 | 13.5 | 76% |
| One index row per payer and generation; generations without locks (`297d169`) | 813,000 | 9.9 | 83% |
| Prefetch of 64 allowances (`a3c16e9`); no pacing of full frames (`b8f6362`) | 763,000 | 10.1 | 95% |
| C2 with less inlining | 853,000 | 8.2 | 97% |
| Payer and key once per allowance: 166 bytes instead of 249 (`243bebe`), with the changes of the last section | 1,189,000 | 7.8 | 90% |

C2 and huge pages on 0.1.0 alone gave 670,000 at 14.7 us. The prefetch took the apply threads from 3.8 to 3.5 us with C1, which
is less than hoped for: the lookups still end in branches that depend on the loaded key. Paged primitive arrays would save at
most the 13% that the prefetch now takes, and the disk is the limit, so they were again not built.

From the fourth row on, the rate was the disk's bandwidth divided by the bytes. On the dedicated machine, before the last row, three
runs gave 698,000, 722,000 and 1,117,000, depending on when the disk slowed; PostgreSQL gave 309,000.

## Fewer bytes: the options

| Option | Bytes per replica, from 500 | Decision |
|---|--:|---|
| The archive keeps the payer, allowance id and key once per allowance | 417 | Built. It is local to a replica, and also saves a third of the disk over 90 days of retention. |
| Also omit them from the log | 335 | Not built. Followers of 0.1.0 could not read such entries, so it needs a cluster-wide version switch. It is the next step. |
| The archive refers to retained log segments | 275 | Not built. A snapshot needs immutable files but a log's tail may be truncated, and forged payments would occupy the disk for 90 days. |
| A dictionary in each segment | 445 | Not built. It gains only if a payer pays twice within minutes. |

Referring to the allowance's issue record was the first idea. That record can be truncated while its payments are still retained
for a feed consumer, so the shared fields have their own log. Sharing them also made the ledger compare all 65 bytes of the key:
with only 33 compared, two replicas could have stored different bytes for one payment.

## Wrong guesses

- [storage.md](storage.md) dismissed direct I/O at 4 to 6% of a profile. That machine's memory had already been touched.
- It also dismissed shared index rows. They cost nothing when a payer appears once, since a point lookup still finds such a row.
  A late copy of one of 4 million stored payments costs 13 us, half of it the iterator.
- Larger batches do not help a disk-bound tier. A 100 ms latency target with entries of 4,096 halved the flushes, and gave 688,000
  at p99 287 ms against 1,066,000, in runs that the disk's slowdown dominated.

## Copies

With 5 to 40 copies, 11% of the CPU was contention on a generation's lock. Readers now share a table without one, and its slots
carry hash bits (`a3666eb`): 57 us per new payment on the shared machine before, 40 on the dedicated one after. The rate stayed at 156,000 new
payments/s, 3.4 million uploads/s, with half of the cores idle, so the single connection thread of the generator is the probable limit.

## Nodes at 60,000 payments/s

There a payment cost 36 to 42 us, five times its cost at saturation. Single runs on the shared machine:

| Change | Effect |
|---|---|
| RocksDB merges four similar runs at once (`a8c04d3`). With a limit of eight runs, the first small write after a bulk import started that import's compactions. | Compaction 3.5 to 0.7 us |
| C2 ([node-jvm.md](node-jvm.md)), and accounts encoded without a parser (`7f8d7c7`) | Apply and audit threads 10.0 to 6.7 us, network threads 7.3 to 6.1, compiler 0.3 to 3.1 |
| Small frames are checked for copies on the network thread (`688275f`) | Aimed at 30 gateways, where waking a thread per frame took 0.7 to 1.0 cores. Not measured by itself. |

Of the remaining 29 us, about 8 are the fixed cost of 130 log entries a second. Entries of 50 ms instead of 25 would save 2.5% of all
server CPU, and add 25 ms to workloads whose p99 is already near 200 ms. That was not done.

## A bug that the earlier compactions exposed

`RowStoreTest` began to lose rows from a cut. A file that overlaps no row is ingested with sequence number 0, so the first snapshot of
a young database has that number too, and compaction drops a deleted row that only such a snapshot needs. 0.1.0 had the same
fault but compacted later. Ingestion now holds a snapshot, which forces a sequence number (`e67f833`); `DatabaseTest` failed before it.

## Work that set-up leaves behind

In five runs at 60,000 payments/s with 6 million wallets, compaction took between 1.2 and 5.2 us per payment. The first audit cut flushed the last
rows of the import, and that sorted run could start a cascade of merges. `e24e680` saves a Raft snapshot after 3 s of idleness, which does
that work before a storm. Compaction then took 0.8 to 0.9 us in six runs, and 2.8 in one. It also moves the next Raft snapshot, which we estimate
at 1 to 2 us, out of most runs of 30 s.

Not built: direct I/O for the archives of followers. Filling the page cache takes 2.3 us per payment on machines that fault in fresh
memory, and two thirds of that is on followers. But a new leader would then read every late copy from disk.

With 0.3.0 the tier took 7.2 to 7.8 us per payment, and settled 1,249,000, 944,000 and 935,000 a second against PostgreSQL's 311,000, 348,000 and 343,000.
The slower runs left 5 of the 12 cores idle, so omitting the payer's key from the log remains the next step.

## Packed log entries (0.4.0)

`b1ee490` omits the allowance id and the key, uses varints, and refers back to a payee that the entry already names. The leader
looks up each allowance anyway to find copies, and a serial never moves to another allowance, so even a stale comparison stays valid.
Followers report their format in an extra protobuf field, which older leaders ignore. That needs no step by the operator, unlike a version document.

The disk now takes 0.92 kB per payment instead of 1.25. We expected 1.36 times the rate, and got about 1.1:

| Dedicated machine, three runs | Thousands of payments/s | PostgreSQL beside it |
|---|--:|--:|
| 0.3.0 | 755, 1,146, 871 | 277, 288, 306 |
| `f5ad0fc`, alternating with it | 1,027, 1,023, 957 | the same runs |
| Snapshots after 128 MiB of log instead of 256, and eight generator threads instead of four (`1eec512`), another machine | 1,229, 1,687, 1,499 | 368, 321, 371 |

**The wrong guess was that the limit is bandwidth.** Nine direct writers appended 2,000 MB/s for 7 s and then 470 MB/s, while
overwriting 4.5 GB recovered to 2,800 MB/s. So the virtual disk probably limits how many distinct blocks are dirty on its host. The log
reuses its segments, so shorter entries saved no blocks until the snapshot interval was halved too. One run also sat at 1,030,000/s for
eight seconds with a p99 of 31 to 83 ms, which pointed to the generator. The two changes of the last row were measured only together.

With `f5ad0fc`, an even spread gave 979, 1,253 and 1,123, and a 90% payee 1,014, 1,201 and 1,040. With `1eec512` the even spread was
the slowest. The rates follow the disk; CPU per payment was highest with the even spread both times.

## Node CPU at 60,000 payments/s (0.4.0)

CPU seconds of the three nodes' threads for 1.8 million payments, single runs on the shared machine. The changes ran
together, so each row shows only the threads that its change affects:

| Change | Before | After |
|---|--:|--:|
| Followers write their archives with direct I/O (`3b8f759`) | 3.8, 5.2 | 1.6 to 2.2 |
| Packed entries: the threads of the links between nodes | 4.6, 4.7 | 2.7 to 4.1 |
| Idle replicas merge their rows (`3b8f759`), and a generation is one file (`a4dd7aa`): compaction | 1.2, 11.5 | 0.5, 4.5 |

The idle snapshot had not been enough: in the run with 11.5 s, compaction still rewrote much of the import under load.
In the run with 4.5 s, the idle merge had probably not finished when the load started. Without a snapshot after the merge, the old files stayed
linked, and the benchmark reported 2 bytes of disk per payment when they were freed.

Direct I/O on followers had a price. On disks capped at 3 MiB/s, only the leader still synced its archive in bursts of 4 MiB, fell
behind and resigned: 30 and 34 elections in a run, against 10. Syncing every 512 KiB gave 10, 17 and 17.

## A stall at 300,000 payments

At 120,000 payments/s on the shared machine, p99 was 133, 184, 280, 329 and 402 ms (0.3.0: 148 and 377). We had taken such runs for host
noise, and then blamed the first audit cut. But the slow second was always the eighth, and the sixteenth at 60,000/s: the 300,000th payment of a shard.
There the index arrays grew fourfold, and the apply thread touched 48 MB of new memory.

| Index entries | p99 at 120,000/s | Settlement tier: thousands/s, p99 ms |
|---|--:|--:|
| Growing arrays | see above | 1,384, 165; 1,423, 158 |
| Pages of 1,024 entries (`f16a44c`) | 133, 134, 145 | 1,140, 197; 1,338, 234 |
| Pages of one heap region (`507139b`) | 154, 173, 193 | 1,272, 270; 1,243, 248 |

The collector copied and promoted the small pages, and its threads' system time doubled. We expected whole regions to avoid that,
but the tier's tail grew further, and we have not found why. Both variants remove the stall and cost the tier its margin, so `1ea23b7` removed them.
The next idea was to keep the arrays, and allocate the next size on another thread.

That is what `EntryColumns` does now, once an array is three quarters full. On another shared machine, the eighth second's p99 at 120,000/s
was 523 ms before it, in one run, and 138, 279, 187 and 179 ms after. The p99 of those runs was 373, and 148, 379, 220 and 153.
The sixth second, in which the allocation now falls, took 140, 513, 404 and 195 ms, so on a busy host the stall has moved rather than gone. We guessed that the JVM cannot
reach a safepoint while a thread clears a large array. But in a fifth run, with a p99 of 561 ms and 445 in that second, a log showed at most 26 ms
to reach one, and collections of up to 110 ms. The cause is open. Reusing the arrays of a written generation would avoid new memory, but needs to know when its last reader has left.
The tier's p99 was 153 to 205 ms in eleven runs; the earlier code's was not measured on that machine.
