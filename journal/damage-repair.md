# Finding and repairing damaged files

## Problem

Release 0.4.0 checked every read, but nothing read cold data, and a snapshot computed the checksum of a new file from
whatever the disk held. One flipped bit in the archive's tail thus got a valid checksum and reached a replaced node.
Its only repair was to set aside all files and recover as an empty replica.

## Options for the repair

| Option | Result |
|---|---|
| Let a scrubber trigger the existing recovery | Rejected by analysis. An empty replica has forgotten its votes and acknowledgements, so it waits for every member. A harmless bit would stop a shard with one member down, and two bits could lose commits. |
| Fetch the one damaged file or record | Not built. Replicas flush and compact at different times, so they share few files, and table files have no unit that is the same on two of them. |
| Replace only the snapshot, with any member's | Chosen. A snapshot holds committed state, so log and vote stay valid. One member suffices, it need not lead, and nothing is deleted before its replacement is durable. |

The download runs beside the damaged replica, which still votes. In `DamageTest` the restart that follows took 0.4 to
0.6 s from the stop to the replaced snapshot. The cost is a whole snapshot's transfer and space for one bit, and no repair
if all three members are damaged in different places. They then keep serving what is intact.

## Details that mattered

- The receiver of a file verifies it, not the sender. A sender's check of a large table file could outlast the request's
  timeout, and would not cover the transfer or the second read.
- RocksDB may take damage at the end of its manifest for a torn write, so the check also compares the listed table files
  with those present. 400 seeded bit flips in segments, table files, the manifest and `CURRENT` are all detected.
- Wrong guess: that a checkpoint copies RocksDB's `OPTIONS` file. It links it, so one bit in a file that nothing reads
  caused a whole download. Snapshots now omit it.
- The first scrubber covered only snapshots and logs, which left the archive's tail unchecked for up to 10 minutes. The
  store now scrubs the files that have no second link. Its working manifest, and new table files over 64 MiB, are still
  checked only by the next snapshot.
- Snapshot files are read with direct I/O, because the page cache would hide damage. The log is not: its segments are
  short-lived, and its reader is reused.

At 40,000 payments/s the threads that scrub, and also delete old snapshots, used 5.1 of a node's 261 ms of CPU a second.

## The outbox during an outage

Not sealing while a batch is unacknowledged, and splitting the open batch later, would have bounded the outbox too. But a
balance read relies on each pending credit's sequence number, which a later split changes. Adding to sealed batches that
cannot have been sent keeps the numbers: 20 credits for each of 8,292 payees take 3 batches instead of 40.
