# A committed topology change could not be repeated

`committed_change_cannot_be_repeated`. An independent model, testing operations, stalled shard 0's disk until `add-node` and `remove` timed out. Their writes committed, their repetitions failed, and `cluster.json` stayed outdated.

**Cause.** An addition always chose a new id, and a removal required the server to exist.

**Fix.** Adding a server that the cluster has, with a local directory but no entry in `cluster.json`, completes that addition. Removing a server that is gone and revoked rewrites `cluster.json`. Any other duplicate or unknown name is still an error.

**Test.** `InterruptedTopologyChangeTest`. The reproduction fails on 0.6.0 and passes now.

**Cost.** None.
