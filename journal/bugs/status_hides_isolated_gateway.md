# `status` was healthy while nothing could settle

`status_hides_isolated_gateway`, `status_hides_unfinished_add_shards`. Independent models, testing operations, cut the only gateway off from the nodes, and interrupted `add-shards`, after which every backup failed. `status` exited with 0 both times.

**Cause.** It asked a gateway only for `/ready`, and ignored a shard's state and outbox age.

**Fix.** A gateway counts the shards that have not answered its backlog reports since its start or a timeout. `status` reports that, a spooled packet or a credit older than 30 s, and a `joining` shard. The spool's age alone passed the reproduction, but would let a rolling restart without traffic continue. `/ready` is unchanged, because an isolated gateway still spools.

**Tests.** `StatusCommandTest` and `ShardStatusTest`. Both reproductions fail on 0.6.0 and pass now.

**Cost.** `status` and the console read each gateway's metrics once more.
