# Added shards exhausted a node's heap

`added_shards_exhaust_node_heap`. An independent model, testing replication, added shards up to 160. An idle node exited with `OutOfMemoryError` at its 136th replica, and at every restart.

**Cause.** Each replica had buffers of a fixed size, about 19 MB at its start. By the code, its cache of recent log entries would also have grown to 16 MiB from idle entries alone.

**Fix.** A replica's store limits are divided so that all of the node's replicas fit in its heap, and the entry caches share an eighth of it. A replica for which not even 8 MiB remain fails with the heap size to set, and the others run. Allocating the archive's ring lazily was rejected, because it only postpones the failure until there is traffic.

**Test.** `StoreLimitsTest`.

**Reproduction.** It failed on 0.6.0, and passes with the fix.

**Cost.** With over 20 replicas in the default heap, stores write in smaller batches. The effect on throughput was not measured. `add-shards` cannot see the nodes' heaps, so it does not refuse in advance.
