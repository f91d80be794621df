# A deposit by id needed the directory shard

`deposit_by_id_needs_directory_shard`. Known as a cost of [an earlier fix](refused_payout_applied_by_id.md), before its release.

**Symptom.** For a wallet that was registered after `add-shards`, deposits and withdrawals by id failed while the shard of its reference was down.

**Cause.** Only that shard knew whether the transaction had been refused before the registration.

**Fix.** From entry format 5 on, the directory shard marks each reference that a transaction names before its registration. No refusal can follow a registration,
so the absence of that mark is permanent, and the gateway records it on the home shard: at the registration, or else at the first transaction by id.

**Other options.** Applying the transaction when the directory shard is down could apply a refused payout. Refusals of earlier formats are stored by digest, so they cannot be
attributed to a wallet; copying all of them to each added shard was not built.

**Test.** `PolicyShardOutageTest.deposit_byId*`, `FinalAnswersTest.deposit_refusedByReference*`, `WalletCommandsTest.checkNoEarlyWrites_*`.

**Cost and limits.** For such wallets, two more calls at the registration, one row, and one read for each transaction by id. Not measured. The dependence remains for a wallet
that was named early, and for all unmarked wallets of a directory shard that has refusals of earlier formats, or open or cancelled writes.
