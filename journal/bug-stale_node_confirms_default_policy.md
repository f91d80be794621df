# A stale node confirmed the default policy

`stale_node_confirms_default_policy`. Found by an independent model, testing [the fix for the default policy](bug-default_policy_stops_restarted_gateway.md) before its release.

**Symptom.** A node and a gateway were down when the bank set its first policy, and started first after a power failure. The gateway told phones that a JPY bank used EUR.

**Cause.** That fix let any one node confirm the default from its cache, which shows only that the default was current once. It also removed the test's assertion that such a node refuses.

**Fix.** Only a node that has read shard 0 since its start confirms the default policy, and a gateway needs a majority of some shard to do so.

**Test.** `DocumentWatcherTest.createService_restartWithTheDefaultPolicy*` and `findConfirmed_defaultPolicy*`. The reproduction passes now.

**Cost and limits.** In a bank that never set a policy, a gateway that starts answers 503 until shard 0 returns if the other nodes have restarted too. A running majority of a
shard that was cut off during the first update, and still is, confirms the default to a gateway that reaches no other node.
