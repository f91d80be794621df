# Recovery, backups and restores that do not copy the history first

**Decision:** full archive segments have the same bytes on every replica. A snapshot still lists them, but may hold them as empty files, which are filled in place.

## Problem

With 32 million records, an emptied disk took 29 s, a reboot 19 s, and a restore and start 159 s, all linear in the history. Replicas shared no file: each numbered
the payers' extensions itself, again after each start, and ended a segment at each of its snapshots. So a follower that missed 128 MiB of log downloaded the whole archive, as did every backup.

## Options

| Option | Verdict |
|---|---|
| Fetch the leader's own files lazily, and change no format | Not built. A lagging follower would replace a complete archive by empty files, so two restarts in a row could leave one copy. |
| Rewrite old records into self-contained segments in the background | Not built. It also converts the segments of earlier releases, but writes each record twice, and at 5.5 payments an allowance needs 249 bytes a record instead of 183. |
| **Make the existing files deterministic** | Segments end at multiples of 131,072 slots, and an allowance's row stores its extension's number, which counts from 2^46 once entry format 6 applies. There is no migration. Older segments stay in the snapshot until retention ends. |
| A directory of segments beside the snapshots | Not built. Saving, installing, backing up and deleting would each race with the fetch. |
| **Empty files, written in place** | Snapshot, store and backup are hard links already, so one write reaches all. The last byte follows an fsync of the rest, so the size says whether a file is held. The same write repairs damage without a restart. |

The first draft let every replica defer. That loses data with one disk failure: A and C commit, C later installs a snapshot without those segments and drops its log, B does the same, and A fails.
Now only an empty replica defers, and any other only what the leader lacks too, without which two incomplete replicas could never form a majority.

**`apply` and a missing segment.** It reads an old record only for a conflict or a claim. Putting that record in the entry would need a second round through the log, and a window of records and
extensions that is never deferred. Instead a leader proposes either only after reading the record, and a follower that lacks it fetches that segment first, and waits. So a shard can stall if its only complete replica
fails between the proposal and that fetch. It continues when the replica returns, without which that history is lost anyway.

**Backups** link a file of the previous base if it has the node's checksum. They read it first, because otherwise one damaged file would pass into every later base. A **restore** leaves out the full
segments of bodies. It copies the extensions, because the records of new payments refer to them. The nodes read the rest from a path, which needed no new service.

**The follower's log** was read one chunk of 1 MiB at a time. Entries have no known size, so it now requests ranges of indexes that are sized from the last response, and discards those after a short one.

## Measurement

One shard on three nodes, 55,000 wallets and 50,000 allowances, filled by `offpay bench --tier settlement`. All processes shared four cores, on a machine with a load average of 44 to 65 and one disk.
One run each, without load, so the times are rough. They include the start of a JVM. The disk did not allow 100 million payments.

| | 1.96 million payments | 19.6 million | Grows with |
|---|--:|--:|---|
| Segments; rows and indexes, MiB | 339; 93 | 3,132; 714 | |
| Restart until it votes, s | 4.7 | 7.8 | live state, the log since its snapshot, and one link for each file |
| Reboot with an empty page cache, s | 4.4 | 6.6 | the same |
| Empty disk until it votes, s | 4.7 | 7.6 | rows and indexes |
| ... until it holds everything, s | 6.1 | 14.3 | history |
| First backup, s | 5.7 | 23.6 | history |
| Next backup, after 196,000 payments: s; MiB written | 3.2; 60 | 5.2; 63 | what is new, and one local read of the previous base |
| `backup restore`: s; MiB for three replicas | 5.3; 374 | 18.2; 2,208 | rows and indexes |
| Start until a replica is current; until it holds everything, s | 11.3; 11.6 | 13.0; 26.2 | |

Behind a proxy with a round trip of 150 ms, the follower saved a backlog of 87 MiB in 2.2 s, including the growth of its window. That is 40 MiB/s or 310,000 payments a second for each shard, where one chunk for each round trip
allows 6.7 MiB/s. It was not measured under a sustained storm, or at a second size.

A rolling upgrade of a shard with 0.3 million payments, with an emptied disk on each release while they were mixed and once more afterwards, ended with the same full segments on all replicas.

## What stands in the way

- **The rows and indexes are still in the snapshot.** They took 36 bytes a payment here, 19% of the bytes, so the first vote of an empty replica is still linear in the history, with a fifth of the slope.
  A shard with 200 million payments has 7 GB of them. They would have to be sealed by range of positions too, and RocksDB's Java API reads a single table file only with an iterator, without its filter.
- A compaction gives a backup new files with old content, and so does a change of the replica from which it reads.
- An old segment is stored once in a backup, so damage to it affects all bases until the next one.
- RocksDB's periodic compaction was already off. The others have no rate limit.
