# A follower kept the old cluster's topology

`restored_follower_keeps_old_topology`. Found by an independent model, testing the fixes of access and restores.

**Symptom.** After a restore, the new operator files were copied over the old ones. The follower and `status` kept calling the old nodes, so
the restored cluster had no backup.

**Cause.** Only a gateway's caches were bound to its cluster.

**Fix.** Every operator command now runs the same check, with the cluster id as the owner. The owner moved from a file's content to its
name, because copying the new `operator/` would have overwritten the old content and hidden the change. A subdirectory for each cluster was
rejected: the manual and error messages name the caches' paths.

**Test.** `SiteLossTest` failed without the call, and `ForeignCachesTest` covers the copy. The reproduction passed in one run.

**Cost.** One empty file in `operator/`. A cache that only 0.6.0 has used is judged by its modification time, and only if the copied
directory has no owner file yet.
