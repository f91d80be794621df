# Of two dead nodes, neither could be removed

`two_dead_nodes_cannot_be_removed`. An independent model, testing operations, lost two nodes. Each removal failed because the other node was unreachable.

**Cause.** The placement chose the other dead node as the least loaded.

**Fix.** A removal gives a replica to an unreachable node only if no other can take it, and then fails as before. It names the nodes that it left out.

**Test.** `ShardPlacementTest`. The reproduction fails on 0.6.0 and passes now.

**Cost.** Until the next `rebalance`, two replicas may share a zone if the only node of another zone was unreachable.
