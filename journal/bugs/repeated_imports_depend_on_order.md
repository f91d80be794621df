# Repeated imports depended on their order

`repeated_imports_depend_on_order` was found by an independent model, testing restores. `import-deposits` before `import-wallets` refused its rows, and a killed
`import-wallets` refused an opening balance in its next run. Neither was listed.

**Cause.** The imports send no deposit to an unknown wallet, because that refusal is final. In a recovery period it is an open write instead.

**Fix.** In that period both send them, and `import-wallets` does so before it registers. `claims pay` then applies what an import has left.

**Other options.** Accepting an opening balance for a used wallet in that period would credit an exported balance twice. So that row is still refused.

**Test.** `RestoredBankTest.importDeposits_beforeImportWallets_*` failed with the fix disabled; only the reproduction covers the kill.
The reproduction failed before and passes.

**Cost.** One more request for each batch with an unknown wallet, which needs shard 0, and a second one in that period.
