# A wiped node was ready before it had started its replica

`empty_node_is_ready_before_its_replicas`. Found by `run_recovery.py`, seed 4, on an overloaded machine.

**Symptom.** An added node with an empty disk answered `/ready` with 200 about 0.7 s before it started its replica of shard 0. The run then
wiped the next member, and the shard waited with two empty disks of three.

**Cause.** Readiness looked only at running replicas. The node had none under its initial topology, and starts them up to 250 ms after it
has learned the current one. The warm-up, which that run shortens, usually hides this.

**Fix.** A node is not ready while a replica that its topology places on it has not started, or while it has no replica and only its initial
topology.

**Test.** `ReadinessTest`, whose two cases fail without those conditions.

Seed 4 then passed.

**Cost.** A node without replicas and with only its initial topology is not ready until another node has confirmed it.
