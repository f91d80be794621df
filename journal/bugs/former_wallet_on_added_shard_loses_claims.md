# `former_wallet` put a wallet on a shard that knew no restore

`former_wallet_on_added_shard_loses_claims`. Found by an independent model, testing the fixes of restores.

**Symptom.** After a restore that lacked a shard, the error advised `add-shards`. The wallet then got its former id, but its receipts could
not be claimed and its serials were reused. No release had this bug.

**Cause.** Only a shard that a restore creates has its serial floor and recovery period.

**Fix.** Such a registration is refused, and the error says to restore again with `--shards`.

**Test.** `BackupFaultTest.restore_excludedId*`. The finder's script, which requires the registration to succeed, now stops at that refusal.

**Cost.** A registration with `former_wallet` also needs shard 0.
