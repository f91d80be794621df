# A repeated import of 0.6.0 gave a wallet another id

`repeated_import_changes_wallet_id`. Found by an independent model, testing upgrades and restores.

**Symptom.** 0.6.0 imported a reference that was not in NFC. After a restore by 0.7.0, the row was refused with its correct `former_wallet`,
and without it got another id, which stranded 30.00.

**Cause.** 0.6.0 converted references to NFC, and an id depends on the reference's bytes. 0.7.0 tried NFC only for wallets that the ledger
still had.

**Fix.** An unregistered row takes the spelling that fits its `former_wallet`. In a recovery period, a row with two spellings is refused
without one.

**Test.** `BackupFaultTest.importWallets_lostWalletWasRegisteredInNfc_*`, which fails without the fix. The script failed before and passes.

**Cost.** Such rows need `former_wallet` in a recovery period, and each takes one more request.

**A gap,** `repeated_deposit_import_stays_open`, was found by another independent model. A deposit that was repeated before such a wallet left an open write under the file's
spelling, which nothing could apply. In a recovery period, imports of deposits and payouts now count that row as open without sending it, so it needs another run after
`import-wallets`. `RestoredBankTest.importTransactions_lostWalletWithTwoSpellings_*` failed without that. The reproduction passes with that run before `claims pay`.
