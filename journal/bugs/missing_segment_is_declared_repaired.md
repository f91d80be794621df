# A replica declared itself repaired without a lost archive segment

`missing_segment_is_declared_repaired`. An independent model, testing replication with disk faults, deleted the first archive segment of a stopped replica and started it while no other member answered. The replica reported a repair, led again, returned empty statements, and passed the loss on in snapshot transfers.

**Cause.** A start may load a snapshot whose damage every read detects. A missing segment counted as such damage, but the store takes a position before its first file as past retention. Its next snapshot did not name the file, so the damage disappeared from the records.

**Fix.** A snapshot with a missing file is not loadable, so the replica waits for another member's. In addition, the ledger tells the archive its start when it opens, and a read of a retained position without a segment fails the store like a checksum mismatch. That covers snapshots from which 0.6.0 has already dropped the file.

**Rejected.** Storing the start in `store.manifest` changes a format that 0.6.0 followers must read during an upgrade. Refusing to load an archive that 0.6.0 has shortened would stop a shard for good if all members have that loss. Such an archive is therefore not repaired automatically: `audit --full` finds it, and the node is restarted empty.

**Tests.** `RepairTest.start_fileIsMissingAndNoMemberSuppliesIt_waitsForTheFile` and `ArchiveTest.read_retainedSegmentIsMissing_failsTheStore`.

**Reproduction.** It failed on 0.6.0, and passes with the fix. A restarted node now waits for another member before it tries a repair, so the original's paused members no longer reach the repair. An independent model therefore let them answer and blocked their reads of the segment. The node failed to download it twice, repaired once the reads resumed, and answered correctly.

**Cost.** A replica with a missing file does not vote until another member supplies a snapshot.
