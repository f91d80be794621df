# A snapshot held a refund without its payment

`snapshot_has_refund_without_payment`, `snapshot_refund_without_payment`. Found by an independent model, testing client histories under
faults, and another testing the ledger.

**Symptom.** `audit --full` failed on a correct ledger.

**Cause.** A refund depends on the payer's shard, but did not carry its snapshot epoch.

**Fix.** The gateway has the payment's credit delivered first. The transfer carries the epoch.

**Attempts and alternatives.** An epoch in the refund commands would need a new format, and would let public gateways set epochs.

**Test.** `TransferCrashTest.refund_*`. Reproduction with real processes: both failed on 0.6.0 and pass now.

**Cost and limits.** One more call for a refund between shards; not measured.
