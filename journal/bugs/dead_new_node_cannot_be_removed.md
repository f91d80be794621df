# A dead new node blocked every move of its shard

`dead_new_node_cannot_be_removed`. An independent model, testing operations, killed a node during its first catch-up. Every later `remove` and `rebalance` hung.

**Cause.** Each move first waited for the topology's replicas to become members, the dead node included.

**Fix.** `remove`, `rebalance` and `add-shards` first place such a shard on its actual members again. A step fails after 30 s without a leader or its new node, and names the cause.

**Test.** `InterruptedTopologyChangeTest`. The reproduction expected a step with four replicas; with that check adapted, it passes.

**Cost.** A move fails if its new node is away for over 30 s, and must be repeated.
