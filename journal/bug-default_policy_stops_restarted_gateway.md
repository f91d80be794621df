# A gateway cannot confirm the default policy without shard 0

`default_policy_stops_restarted_gateway`. Found by an independent model, testing the fixes of access and restores.

**Symptom.** It answered 503 for healthy shards. This is new with the confirmation of documents, which stays, because an assumed policy
changed the currency of phones.

**Why it stays open.** Not attempted yet.

**Test.** The expected failure `default_policy_stops_restarted_gateway` in `tools/known-issues`.
