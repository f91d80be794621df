# Raft log and snapshot storage

## Problem

A group may write 100 MB/s, three replicas can share one disk, and the disk is the scarce resource.
SOFAJRaft's default log is RocksDB, which writes each byte to its own write-ahead log and again to a table. It was
ruled out on that count and not measured. The library's sources showed more:

- `LocalSnapshotCopier` compares checksum strings to skip files, but never checks the bytes that it has downloaded,
  and it replaces the previous snapshot before the state machine sees them.
- The reader of an installed snapshot is never closed, so that snapshot is not deleted until a restart.
- `LogManagerImpl` drops an entry from memory once it is applied, and then reads the whole entry back to learn its term.
- It checks an index and then reads it with no lock in between, and treats a miss as fatal. A compaction at that
  instant would stop a leader that is feeding a slow follower.
- After a failed write it still acknowledges a repeated append, because the entries are in its memory.

So the module has its own segment log and snapshot store, a 4 MiB cache of the last entries, a placeholder for a
compacted entry (the message that holds one is not sent), and a check on every response that the replica has not failed.

## How to write

One thread, `pwrite` and `fdatasync` in a loop, ext4 on a shared 32-core machine; CPU / wall microseconds, two runs each:

| Write | Append | Overwrite | Overwrite with `O_DIRECT` |
|---|---|---|---|
| 4 KiB | 191 / 602, 184 / 480 | 56 / 153, 55 / 142 | 50 / 143, 47 / 136 |
| 96 KiB | 166 / 421, 183 / 457 | 72 / 209, 81 / 218 | 54 / 169, 50 / 176 |
| 1 MiB | 501 / 1142, 635 / 1303 | 280 / 738, 262 / 662 | 120 / 660, 150 / 806 |

- **Recycling compacted segments: chosen.** It makes writes overwrites at no extra bytes. A random salt per segment
  invalidates the old records in the file.
- **`O_DIRECT`: not built.** It would save 0.1 to 0.2 us per payment over three replicas, and a lagging follower
  would be fed from the device instead of the page cache.
- **Zero padding ahead of small writes: built (3164529) and removed (4922b90).** A quiet group takes long to have a segment to
  recycle, and the table suggested 400 us less per entry. That guess was wrong. At 100 entries/s per group an entry cost
  2,729, 2,465 and 2,741 us with padding against 2,719, 2,541 and 2,749 us without, at the same median latency.

## Torn tail or corruption

The first plan was to scan past an invalid record for a later valid one. That is unnecessary: the last segment is cut at its
first invalid record, and if the cut removes an acknowledged entry, the log is behind its recovery record. After a
reboot the replica recovers in any case. The file is truncated, not only logically cut, because an intact record behind a torn one
would otherwise come back when an entry of the same length is written before it.

## Verification at start

At first every start read the whole snapshot, so restart time grew with the payment archive. Archive segments and RocksDB
tables checksum each read, so a plain process restart now reads only the newest 256 MiB. A start after a reboot or a failure
still reads everything.
