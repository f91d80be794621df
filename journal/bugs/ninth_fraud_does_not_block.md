# The ninth fraud did not block

`ninth_fraud_does_not_block`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** After 8 proofs and an activation, further double spends left the wallet active.

**Cause.** The code returned before the block when the proof list was full.

**Fix.** From entry format 5 on, the ids of further frauds are stored, and each new one blocks.

**Attempts and alternatives.** Always blocking would let a late copy undo every activation.

**Test.** `SettlementTest.decide_fraudBeyondTheProofLimit*`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** Up to 4,096 rows for an allowance, which [also hold the proofs](ninth_fraud_leaves_no_proof.md). Beyond them, copies block too.
