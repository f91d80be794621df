# The ninth rejected payment of an allowance left no proof

`ninth_fraud_leaves_no_proof`. Found by a model, comparing the promises of 0.6.0 with its manual.

**Symptom.** The promises said that each rejected double spend leaves proof, and that the bank can compensate its payee. A shard kept 8 proofs for an allowance. The ninth
seller was missing from `fraud list` and from her wallet's rejected payments. Her compensation needed the signed payment in hexadecimal, which the web wallet does not show.

**Cause.** All proofs of an allowance share one row, and a page holds whole allowances.

**Attempt.** The promise was first reworded to "up to 8". That was no fix.

**Fix.** From entry format 5 on, the row that [marks a further fraud](ninth_fraud_does_not_block.md) holds its proof, for 4,096 more payments: a clone can spend every serial of the largest
allowance again. A shard's list ends after the allowance that reaches 1,600 proofs. Only the first 8 overspends of an allowance repeat its settled payments, and
`fraud list` and `fraud verify` check the later ones against those.

**A regression of the fix.** At first every overspend repeated them, and only a page was bounded. An independent model, testing that, found `overspend_proofs_grow_quadratically`: 2,048 settled
payments and 2,048 overspends made a file of 2 GB, and `fraud list --json` ran out of memory.

**What remains.** Some bound must exist. A payer can sign any number of payments with one serial at no cost, and proofs are kept for ever, so without one a single wallet could fill a shard's disks.
Beyond it the payee still holds the signed payment and the signed rejection, which `fraud compensate` accepts. Proofs that 0.6.0 did not keep come back if the packet is uploaded again and is a serial conflict.

**Test.** `SettlementTest.decide_manyConflicts_*`, which formerly required the 8, and `listEvidence_endlessConflicts_*` failed without the fix. `FraudProofsTest.createOtherPaymentsFilter_*` covers the repetition, and fails without the limit of 8. `WalletLimitsTest.listFraudProofs_*` covers its use.

**Cost.** One row with two payments and the allowance's terms for each further proof, kept for ever. The `fraud` command of 0.6.0 calls a ninth overspend's proof invalid.
