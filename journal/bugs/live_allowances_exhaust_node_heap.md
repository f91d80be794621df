# Live allowances exhausted the heap of all replicas

`live_allowances_exhaust_node_heap`. An independent model, testing release 0.7.0, issued allowances until all three replicas of a shard exited together, and again at each start.

**Cause.** Each was a heap object, and nothing limited their number.

**Fix.** [Tables outside the heap](../resident-state.md), sized from the machine's memory, and a retryable refusal before the log. Row filters, which also grew without a limit, are in the block cache.

**Tests.** `AllowanceLimitTest`, `RecordTableTest`, `ResidentStateTest`, `DatabaseTest`.
