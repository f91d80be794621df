# Open: a node with an outdated topology is ready without its replicas

`stale_cache_reports_ready`. Found by an independent model, testing the last fixes of 0.7.0.

**Symptom.** A node started from a disk image that predates `rebalance`, while the other nodes were paused. `/ready` answered 200 for all 18
s of the observation.

**Cause.** [Readiness](empty_node_is_ready_before_its_replicas.md) takes any cached topology for the current one.

**Fix.** Not attempted. A node without replicas could require a confirmation since its start.

**Test.** The known issue's case of this name, which runs on demand.
