# An import credited one reference to two wallets

**Cause.** The ledger applies a reference once for each wallet, and the file's check used the same key.

**Fix.** Deposits and payouts of different wallets may share a reference only with `--shared-references`, which a salary batch needs. A control total does not
excuse it, because the file's source has usually counted both rows.

**Test.** `CsvImportTest.import_oneReferenceForTwoWallets_*`.

**Limit.** Two files are not compared. That needs an index of references across shards, and would change the API's idempotency key.
