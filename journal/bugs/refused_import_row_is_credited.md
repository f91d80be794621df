# A refused import row was credited later

`refused_import_row_is_credited` was found by an independent model, testing the fixes of restores. In a recovery period, `import-wallets` refused a row
with a wrong `former_wallet`. Once that reference was registered, `claims pay --all` deposited the row's opening balance: 950.00 instead of 50.00.
`--dry-run` did not predict the refusal.

**Cause.** [The import](repeated_imports_depend_on_order.md) lists each opening balance as an open write before it registers the wallet.

**Fix.** A lookup can carry a registration, which the directory shard checks without applying it (`CheckRegistration`). The import lists only the rows that pass,
and a dry run reports the others.

**Other options.** Cancelling the write afterwards would refuse the corrected row for good, and an interruption would skip it.

**Test.** `RestoredBankTest.importWallets_refusedFormerWallet_*` failed with the fix disabled. The reproduction was reported to fail before, and passes once it confirms the currency of its empty backup.

**Cost.** One more request for each batch in a recovery period. A dry run of `import-wallets` with an unregistered wallet asks shard 0 whether that period runs.

**A regression,** `dry_run_needs_shard_0`, was found by another independent model: every dry run asked, and so failed while shard 0 was down. 
`PolicyShardOutageTest.importWallets_*` covers it.
