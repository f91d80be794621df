# A reversed deposit blocked every deposit of its shard

**Cause.** The cap of 2^53 - 1, which keeps the cluster's sums within 63 bits, counted all deposits ever made.

**Fix.** From entry format 6, a withdrawal reduces its shard's total, down to 0. The totals of all shards still bound the money held. Those of deposits and of
withdrawals no longer have a bound, so they are kept modulo 2^63 and cannot stop a replica.

**Other options.** A lower limit on one deposit would refuse real ones in currencies with small units, and many mistakes would still add up.

**Test.** `WalletCommandsTest.deposit_afterReversedDepositsOfTheWholeCap_*`.

**Cost and limits.** One more row write for each withdrawal. Withdrawals from before the upgrade are not subtracted, since that needs a scan of all accounts within one entry.
