# A revocation missed a partitioned gateway

`revocation_misses_partitioned_gateway`. Found by an independent model, testing the operator's tools.

**Symptom.** A revoked operator withdrew money for 20 s at a gateway that could not reach shard 0.

**Cause.** Other nodes supplied the unsigned topology only after 15 polls.

**Fix.** After one unanswered poll, the bank API also applies the revocations in any node's copy.

**Attempts and alternatives.** Adopting the whole topology that early would let a stolen node redirect gateways in every election.

**Test.** `DocumentWatcherTest.findConfirmed_*`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** A gateway whose reachable nodes are all cut off from shard 0 still misses the revocation. It cannot tell that from an
outage of shard 0, during which the bank must be able to freeze wallets. [The command now fails in that case](revocation_misses_cut_off_nodes.md).

An independent model then saw that this check ignored revocations by name. It now shares their definition with the TLS check (`RevocationGuardTest`).
