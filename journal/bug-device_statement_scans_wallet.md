# A device's statement scanned its wallet

`device_statement_scans_wallet`. Known from [the design of devices](devices.md).

**Symptom.** A page with `device_id` examined up to 16,384 of the wallet's records, so many gates of a busy payee could occupy a node's four scan threads.

**Cause.** Only wallets had posting lists.

**Fix.** From entry format 5 on, each sale, refund and payout is also posted under a hash of its wallet and device. The keys are negative, so they share the
wallets' index, and the storage format is unchanged. Each record is still matched, which makes a collision harmless.

**Other options.** Posting only for wallets with several devices is impossible on the payer's shard, which does not know the payee's devices.

**Test.** `StatementScanTest.readPage_deviceOfABusyWallet_*`, and `readPage_followingNextPosition_*` across an upgrade. The reproduction failed before the fix and passes now.

**Cost and limits.** One more posting for each settled payment. Records from before the upgrade are still filtered, until retention deletes them, and so are statements by `payment_id`.
