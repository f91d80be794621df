# A new gateway used the default policy

`empty_gateway_changes_phone_currency`, `empty_gateway_uses_default_policy`, `gateway_uses_default_policy`. Found by an independent model,
testing client histories under faults, and another testing the ledger.

**Symptom.** A gateway with an empty disk told the phones of a JPY bank that it used EUR, and signed allowances far above the limits.

**Cause.** Nothing told "never read" from "version 0".

**Fix.** A document is unknown until shard 0 or one round of the nodes has answered the process. Until then the APIs and sync sections
answer `unavailable`, and packets are taken. Nodes now keep the policy, so a gateway can start while shard 0 is down.

**Attempts and alternatives.** At first nodes supplied only their polled copy, and two of the three reproductions still failed: shard 0
stopped less than one poll after the change. Nodes now also read their replica of shard 0, and only such a node confirms the default. A
persisted confirmation would trust an old disk.

**Test.** `DocumentWatcherTest.findConfirmed_*` and `createService_policy*`, `PolicyShardOutageTest.getKeys_*`. Reproduction with real
processes: all three failed on 0.6.0 and pass now.

**Cost and limits.** A restarted gateway that reaches no node no longer serves `/v1/keys`. Requests can wait up to 5 s after a start. While
shard 0 is down, a gateway trusts the nodes' unsigned copies.
