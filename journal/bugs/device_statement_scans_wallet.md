# A device's statement scanned its wallet

`device_statement_scans_wallet`. Known from [the design of devices](../devices.md).

**Symptom.** A page with `device_id` examined up to 16,384 of the wallet's records, so many gates of a busy payee could occupy a node's four scan threads.

**Cause.** Only wallets had posting lists.

**Fix.** From entry format 5 on, each sale, refund and payout is also posted under a hash of its wallet and device. The keys are negative, so they share the
wallets' index, and the storage format is unchanged. Each record is still matched, which makes a collision harmless.

**Other options.** Posting only for wallets with several devices is impossible on the payer's shard, which does not know the payee's devices.

**Test.** `StatementScanTest.readPage_deviceOfABusyWallet_*`, and `readPage_followingNextPosition_*` across an upgrade. The reproduction failed before the fix and passes now.

**Cost and limits.** One more posting for each settled payment. On each replica, for the posting index alone (2.4 million payments to 20,001 payees, 35% to one
with 500 gates; three runs on a busy machine):

| Postings | CPU per payment, us | Disk per payment, B |
|---|--:|--:|
| Wallet only | 0.10, 0.11, 0.09 | 2.4 |
| And device, with the request ids of phones | 0.15, 0.24, 0.17 | 6.0 |
| And device, with wholly random request ids, as `offpay bench` makes them | 1.12, 1.00, 0.94 | 30.9 |

Records from before the upgrade are still filtered, until retention deletes them, and so are statements by `payment_id`.
