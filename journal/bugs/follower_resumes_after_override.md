# A follower resumed a discarded history

`follower_resumes_after_override` was found by an independent model, testing backups and restores. It refused its directory after a lossy override,
but resumed once the leader had compacted its log. The restore then chose the base of the discarded history.

**Cause.** The refusal was not stored, so the fork later looked like a gap. Bases were sorted by snapshot epoch, which an override rolled back.

**Fix.** The refusal is stored in the log's directory, and bases are sorted by log index. Independently, a lossy override no longer resumes a shard.

**Test.** `SavedLogTest.append_clusterLostASavedEntry_fails` failed with the fix disabled. The reproduction now stops at the refused override. A
version with `--export-only` passed; it cannot cause a compaction.

**Cost.** None.
