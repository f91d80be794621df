# A few wallets filled the deny list

`few_wallets_fill_deny_list`. Found by an independent model, testing untried leads.

**Symptom.** 12 blocked wallets with 1,000 allowances each displaced a stolen phone and a frozen wallet.

**Cause.** The list kept the first 12,000 entries by shard and expiry.

**Fix.** Each wallet's first entry precedes any second one, and shards and causes take turns.

**Attempts and alternatives.** Ordering by amount needs a new query type during an upgrade.

**Test.** `DeniedAllowancesTest.list_oneWalletHasMoreThanTheLimit_*`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** A shard reads all of its entries. In a full list, replaced keys no longer yield to blocked wallets, and a wallet with
many allowances loses some.
