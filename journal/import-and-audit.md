# Bulk import and the full audit

All figures are from a shared 32-core machine and, unless stated, are single runs with 3 nodes and 2 gateways.

## Importing 6 million wallets

The target is 2 minutes. The file has a name and an opening balance in each row, so it makes 12 million commands.

| Version | Load average | Wall time | CPU of one node's apply threads |
|---|---|---|---|
| First | 26 to 49 | 216 s | 400 s |
| Trial: whole-file Bloom filters outside the block cache for rows; batches spread over gateways | 68 to 103 | 160 s | 194 s |

The guess was that JSON and the gateway would dominate. They did not: the gateway's workers used 33 s of CPU. In a profile of the
apply threads, 614 of 616 native samples were in `RocksDB.get`. A new funded wallet makes four lookups that miss (reference, id,
deposit reference, account), and the trial changed how the filters that answer them are stored.

Spreading the batches changes no work on nodes. By itself it halved the busiest gateway's single RPC thread, from 85 s to 44 s.
The validation pass costs 26 s before anything is sent. It stays, because a malformed file must change nothing.

Bugs found by rewriting sample files as spreadsheets and people do:

- An unclosed quote made the CSV library return the rest of the file as one cell. In an ignored column that would drop rows silently.
- A line of text below the rows was registered as a wallet.
- Decomposed accents changed a name, and in a reference would have made a second funded wallet. Cells are now normalized to NFC.

## Node CPU per command

One replica in one process, with the node's JVM options, applied 500,000 registrations with deposits, then as many allowance issues
and wallet reads. The load average was about 100. In the import, the `TreeMap` of unflushed rows took 28% of the apply thread, CBOR
30% and RocksDB lookups 20%. A funded wallet makes about a dozen operations on that map, each a chain of cache misses.

Process CPU in microseconds, background threads included. Ranges cover three runs, with the versions side by side.

| Version | Registration and deposit | Allowance issue | Wallet read |
|---|--:|--:|--:|
| Before | 64 (59-66) | 84 (84-87) | 38 (38-38) |
| Packed rows with a hash index, ordered on demand (`637137e`) | 43 (40-43) | 73 (71-74) | 35 (34-35) |
| Also one profile read per command (`cf719f5`) | 43 (42-44) | 68 (63-68) | 33 (33-36) |
| *Single runs, not kept:* | | | |
| Packed rows with a comparison sort instead of sorting by key prefix (profiled) | 53 | 82 | 32 |
| Cached Jackson readers and writers | 43 | 65 | 33 |
| Hash index in RocksDB's data blocks | 44 | 66 | 32 |
| Compaction at 4 sorted runs instead of 8 | 45 | 69 | 33 |
| C2 compiler enabled, its own time included | 42 | 54 | 28 |

Ordering on demand has a cost that was not measured: the first scan of a table sorts that table's unflushed keys under the ledger's lock.

| Whole import | Load average | Wall time, s | CPU of the 3 nodes, s |
|---|---|---|---|
| 500,000 wallets, before | 39 to 82 | 18.3, 22.6, 25.0 | 118, 117, 121 |
| 500,000 wallets, after | 56, 95, 48 | 21.6, 23.4, 13.1 | 81, 79, 74 |
| 6 million, after | 50 | 141 | 1,092 |
| 6 million, after, C2 enabled on nodes | 59 | 109 | 828 |

Node CPU fell by a third, but the small import's wall time did not measurably improve. With default options, the large one
misses 2 minutes on this loaded machine. Each apply thread used about 80 s, and 50 s with C2
(`-XX:TieredStopAtLevel=4`). Nodes keep C1, because the start of a storm matters more than a one-time import; see [node-jvm.md](node-jvm.md).
Half of the validation pass, which costs 4 microseconds a row, is the parsing of amounts.

We also blamed the nodes for the benchmark's set-up rate of 10,000 allowance issues a second, but applying those takes under 3 cores
on three replicas. That rate matches the generator's closed loop at the time: 768 calls in flight, each with two paced round trips
of about 35 ms.

## Margin for the import

On 24 otherwise idle CPUs, a million wallets took 19 to 20 s, of which the single-threaded validation pass and JVM start took
5.5 to 6.5 s. Regular expressions were most of that pass. A fast path for plain amounts would have been a second parser, so rows
are now parsed in concurrent batches and checked for duplicates in file order (`83a6f90`). Six million then took 93 s.

The rest is bound by the apply threads, at 32 microseconds per funded wallet: CBOR encoding 22%, decoding 21%, RocksDB lookups 20%.
No single call dominates. With 3 shards there are 3 such threads on a node.

## An import must not delay payments

Nobody had timed payments during an import. At 60,000 uploads/s, importing 400,000 wallets broke the 250 ms target. The proposer
already lets payments pass queued commands, so we suspected the RPC threads, on which each batch is a burst of 4,000 calls.

| Rows in flight | Worst p99 of a second (118 ms without an import) | That import | A million wallets, idle cluster |
|---|---|---|---|
| 8 batches of 4,000 | 306, 301 ms | 8.6, 9.2 s | 17.8, 16.9 s |
| 16 of 1,000 | 315 ms | 8.9 s | |
| 8 of 1,000 | 209 ms | 10.9 s | 20.2, 20.1 s |
| 16 of 500 | | | 22.6, 22.9 s |
| 8 of 4,000, run in slices of 500 while the gateway submits payments | 174, 148, 154 ms | 11.8, 12.3, 12.5 s | as the first row |

Smaller batches cost an idle import 15 to 30%, and do nothing about other clients of the API. So the gateway decides (`BatchPacer`):
only it knows whether payments are flowing. The last row was measured after other changes to nodes and gateways, with 91 to 118 ms
between the imports.

## Auditing a truncated feed

Escrow can always be recomputed, because an unretired allowance pins its events. Balances need a starting point.

| Option | Verdict |
|---|---|
| Opening balance = closing balance minus the retained changes | Cannot fail |
| Also require that it is not negative | Wrong: shards truncate separately, so the feed's start is not a consistent cut |
| An earlier export as the baseline | Chosen. Without one the audit starts from its own first snapshot, and says so |

The replay keeps one number per wallet, recomputed minus reported, and drops it at zero. Refunds are matched afterwards from
their payers' statements, so payments are not held in memory.

- The first version read the snapshot's rows before the feed. Exporting 6.4 million rows took 70 s, in which retention could
  delete the feed's start. The replay now begins first.
- A healthy cluster failed its audit because a follower had not applied the cut yet. A retry in the gateway (8fc527a) was removed
  (1693a30) once nodes waited for the cut themselves.
- 10.3 million events took 161 s. They came from the settlement-tier benchmark, whose signatures are random bytes. The audit
  counted 10,191,597 violations, exactly the number of payments.
