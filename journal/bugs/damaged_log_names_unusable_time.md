# Obsolete damage made a backup unusable

`damaged_log_names_unusable_time` was found by an independent model, testing backups and restores. A flipped bit before every base failed the restore,
also with each `--until` that the errors named.

**Cause.** The reader could reach an entry only through all earlier ones of its segment, and damage was an error whatever `--until` was.

**Fix.** The reader searches the segment for the first needed entry, whose checksum includes its index. Damage ends a shard's replay, and is an error
only if `--until` lies beyond it. The named time is never before the base.

The writer had a related fault: at its start it truncated the segment at the damage, even if the cluster was lost. It now does so only once the
cluster answers.

**Other options and wrong guesses.** Storing a byte offset with each base would not help existing backups.

**Test.** `SavedLogTest.read_anyFlippedBitBeforeFirstIndex_*` and `openWriter_damagedSegment*` failed with the fix disabled. `BackupFaultTest`
restores to the named time. The reproduction was reported to fail on 0.6.0, and passed in one run with the fix.

**Cost.** A damaged segment is read into memory.
