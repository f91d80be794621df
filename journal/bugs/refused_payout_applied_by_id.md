# A refused payout was applied by wallet id

`refused_payout_applied_by_id`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** A payout that was refused before the registration was applied by `bank withdraw`, and imports still called it refused.

**Cause.** The refusal was stored under the wallet's reference, which requests by id never consulted.

**Fix.** From entry format 5 on, the shard consults it. If the registration is on another shard, the gateway asks that one first. A
transaction that 0.6.0 both refused and applied is reported as applied.

**Attempts and alternatives.** Copying refusals at the registration is impossible, because they are stored by digest.

**Test.** `WalletCommandsTest.withdraw_referenceRefusedBefore*` and, through another shard, `FinalAnswersTest.deposit_refusedByReference*`. Reproduction with real
processes: it failed on 0.6.0 and passes now.

**Cost and limits.** More row reads for each deposit and withdrawal. For wallets registered after `add-shards`, two more calls and a
[dependence on the directory shard](deposit_by_id_needs_directory_shard.md). Not measured.
