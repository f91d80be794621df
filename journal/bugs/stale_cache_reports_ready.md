# A node with an outdated topology was ready without its replicas

`stale_cache_reports_ready`. Found by an independent model, testing the last fixes of 0.7.0.

**Symptom.** A node started from a disk image that predates `rebalance`, while the other nodes were paused. `/ready` answered 200 for all 18
s of the observation.

**Cause.** [Readiness](empty_node_is_ready_before_its_replicas.md) took any cached topology for the current one.

**Fix.** A node is ready only once shard 0 or another node has confirmed its topology to this process. That also holds for a node with current
replicas, since an image can lack only the later ones. The first attempt still failed the script: a node asks every node for the topology, and took its own answer for a confirmation.

**Tests.** The regression script of this name, and `ReadinessTest`.

**Cost.** While shard 0 is down, the confirmation comes from another node, about 2 s after the start. Two nodes on old images that reach only each other still confirm each other.
