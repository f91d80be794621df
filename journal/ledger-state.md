# Ledger state: what a payment may touch

## Problem

The budget is 20 us of node CPU per payment over three replicas, so 6.7 us on each, Raft and TLS included. A RocksDB
read-modify-write through JNI was known to cost about 13 us. The state machine therefore had to be designed so that a new
payment does no storage call at all. [storage.md](storage.md) measures the options below it.

## Decisions

- **Live allowances are in memory and written behind.** A payment flips a bit, subtracts an amount, adds to a primitive
  map and appends one record. Changed allowances are written at a snapshot or a cut. The Raft log covers the rest.
- **`retired_serial` is off the hot path.** It is the first row of the decision table and sits in the account row on disk.
  But retirement deletes the allowance, so the row only has to be read when no allowance covers the serial. The reference
  model in the simulation keeps the table's literal order, and agrees.
- **Released allowances leave memory.** With weekly allowances and 90 days of retention, a wallet has about 13 released
  ones for every 2 live ones. They never change, so late copies read them from disk.
- **The shard never hashes.** Two payment ids are equal exactly if the bodies are, and the archive holds the body.
- **The archive is the feed.** Fixed-size records make a position a record number, so a gap would be evident.
- **Credits for the shard's own wallets also go through an outbox.** Otherwise a third of the hot payee's credits would be
  row updates with three shards.
- **Wallet numbers derive from the external reference.** A counter was the first idea, since it gives sorted inserts. After
  a restore from backup, though, it would hand out ids that payee addresses in circulation still name, with valid MACs.
- **Cold commands and rows are CBOR arrays.** Hand-written codecs for 34 request types would be several times the size of
  the logic. Only payments have a hand-written layout.

## Objects or paged primitive arrays

The plan was to keep allowances in pages of `long[]`. One object of primitive fields per allowance was written first,
because it reads better, and then timed: one thread, entries of 500 payments, uniform payers, 5,000 payees, an archive that
discards its records, on a shared 32-core machine under other load.

| Live allowances | Copy check, ns per payment | Apply, ns per payment | Heap per allowance |
|--:|--:|--:|--:|
| 133,000 | 237 to 475 | 196 to 449 | 204 B |
| 1,000,000 | 440 to 631 | 2,757 to 4,113 | 209 B |

The second row's apply time includes the flush that starts at 262,144 changed allowances, which here went into the test
store's `TreeMap`; it is not a figure for the real store. The first row is the benchmark's size per shard: 0.4 to 0.9 us of
the 6.7 us. Arrays could save at most part of that, so they were not built.

## Simulation

`LedgerSimulationTest` runs one to four shards of three real ledgers each against a reference model. 10,000 seeds of 3,000 steps
checked 1,170,493 balance reads and 135,772 snapshots, and found no violation. Its only failure was its own coverage
assertion: no seed produced `unknown_payee` until the generator learned to.
