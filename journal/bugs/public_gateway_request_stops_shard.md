# One permitted request stopped a shard

`public_gateway_request_stops_shard`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** A refund's refusal with the sequence and digest of the latest allowance request failed all replicas, again at each restart.

**Cause.** `WalletRequests` decoded the stored reply as the new command's result type, and the exception stopped the state machine.

**Fix.** A reply of another type gives `stale_request_sequence`. This needs no entry format, since the entry had no result before; a shard
that it has stopped can now replay it.

**Attempts and alternatives.** A type tag in the row would not cover existing rows. The new fuzz test's first failure was another case: a
`FileClaim` whose allowance had no id. That is now refused when it is decoded.

**Test.** `WalletCommandsTest.refuseRefund_*`. `RequestSequenceFuzzTest` sends seeded sequences of every request type that a client may
send, built by reflection, and then requires a balanced snapshot. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** The fuzz test took 10 s.
