# A 16-digit reference needed shard 0

`numeric_reference_needs_shard_0`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** `bank freeze 4111111111111000` failed while shard 0 was down.

**Cause.** The text was first tried as an id, whose unknown shard only shard 0 could rule out.

**Fix.** Shards from 1,024 on need no confirmation, and the command falls back to the reference if the id cannot be looked up.

**Test.** `PolicyShardOutageTest.bankShow_*`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** During an outage, a text that is one wallet's id and another's reference names the reachable one; `id:` forces the id.
