# A mistyped guarantee wallet was permanent

`unknown_guarantee_wallet_is_permanent`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** Every correction was refused.

**Cause.** The rule against changes never read the wallet.

**Fix.** A guarantee wallet that does not exist has paid nothing, and can be replaced.

**Attempts and alternatives.** Refusing an unknown wallet would be final, also for a policy that is repeated before its wallet after a
restore.

**Test.** `FinalAnswersTest.compensate_*`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** None.
