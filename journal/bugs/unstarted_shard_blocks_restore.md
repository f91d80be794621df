# An unstarted shard blocked a restore

`unstarted_shard_blocks_restore` was found by an independent model, testing backups and restores. After a node died during `add-shards`, only the time
of the base could be restored.

**Cause.** A shard without saved entries was dated at the base, and the restored time is the minimum over the shards.

**Fix.** An added shard decides nothing before shard 0 has applied the new shard count. It counts from that entry, or not at all without one.

**Test.** `BackupFaultTest.restore_logOfUnstartedShard*` failed with the fix disabled. The reproduction was reported to fail on 0.6.0, and passed in
one run with the fix.

**Cost.** The replay reads a shard's counters after each entry; not measured.
