# A stale node confirmed the default policy

`stale_node_confirms_default_policy`. Found by an independent model, testing [the fix for the default policy](default_policy_stops_restarted_gateway.md) before its release.

**Symptom.** A node and a gateway were down when the bank set its first policy, and started first after a power failure. The gateway told phones that a JPY bank used EUR.

**Cause.** That fix let any one node confirm the default from its cache, which shows only that the default was current once. It also removed the test's assertion that such a node refuses.

**Fix.** Only a node that has read shard 0 since its start confirms the default policy, and a gateway needs a majority of some shard to do so.

**Test.** `DocumentWatcherTest.createService_restartWithTheDefaultPolicy*` and `findConfirmed_defaultPolicy*`. The reproduction passes now.

**Cost and limits.** In a bank that never set a policy, a gateway that starts answers 503 until shard 0 returns if the other nodes have restarted too.

## A majority that is cut off

`cut_off_majority_confirms_default_policy`. The model that wrote the fix above listed this remainder from the code.

**Symptom.** Three of six nodes ran, but were cut off from shard 0 while the bank set JPY. A gateway that started and reached only them published EUR.

**Cause.** The update ignored which nodes had adopted it, so the majority that confirms the default need not have included one of them.

**Fix.** `FirstPolicyGuard` stores the first update only if a majority of every shard has just read shard 0, and reports it only once such majorities have it. The second check alone
would leave a refused update in force on one side of the partition. If a partition begins between the two checks, the update is stored but not reported, and the client repeats it.

**Test.** `FirstPolicyUpdateTest` and `DocumentWatcherTest.announceVersion_nodeWithTheDefaultPolicy*`; both fail without the fix. The reproduction failed before and passes now.

**Cost.** The first policy update answers `unavailable` while any shard lacks a majority, and takes two more rounds of calls to the nodes. Later updates are unchanged: a gateway that is cut off from shard 0 uses the newest version that it can find.
