# Damage on every replica was not repaired

`damage_on_all_replicas`. An independent model, reading the manual and the journal, listed it. With one different archive record damaged on each of three replicas, `status` was still unhealthy after 60 s, and the affected statement got status 503.

**Cause.** A repair replaces the whole snapshot with one member's, and no member sends a damaged file.

**Options.** Combining members' files does not work, because each cuts its segments and tables at other positions. Fetching records by position would repair only the archive, and not even all of that: a slot holds an extension number that differs between replicas. Table files have no unit that is the same on two members.

**Fix.** Each snapshot file gets a local erasure code: a CRC-32C for each block of 4 KiB, and the XOR of every sixteenth block. It is computed during the read that already verifies a new file, and by the scrubber for other files. If no member supplies a snapshot, the replica recomputes the damaged blocks into a copy, checks that against the manifest, and renames it. It works for every kind of file, and for a shard of one member. One repaired member is enough for the others. Parity is the last resort, so the repairs that were tested before run as they did.

**Tests.** `RepairTest.start_everyMemberIsDamaged_repairsFromParity` and `scrub_parityIsMissing_*`, which fail without the repair, and `FileParityTest`. Four older cases of `RepairTest` need damage that stays, and now disable the parity. The reproduction failed before and passes now.

**Cost.** 0.1% of each file plus at most 64 KiB, and one more checksum and an XOR over each new file. The CPU time was not measured.

**Limit.** A shard still needs a restore if, on every member, one file has two damaged blocks that are a multiple of 64 KiB apart, as after the loss of a large file.

**Checked by mutation.** Both cases of `FileParityTest` fail with the XOR of the intact blocks and the refusal of two damaged blocks in a column taken out.
