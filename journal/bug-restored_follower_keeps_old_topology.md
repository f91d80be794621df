# A follower keeps the old cluster's topology

`restored_follower_keeps_old_topology`. Found by an independent model, testing the fixes of access and restores.

**Symptom.** Only a gateway's caches are bound to its cluster, so the restored cluster had no backup.

**Why it stays open.** Not attempted yet.

**Test.** The expected failure `restored_follower_keeps_old_topology` in `tools/known-issues`.
