# A restored store reused a serial although its counter was ahead

`declined_payment_hides_store_restore`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** With one declined payment in the backup, two synchronizations noticed nothing, and the honest payer was blocked for fraud.

**Cause.** The bank's count and sum were no larger than the store's. The signing counter proved the restore, but only disabled unloading.
The web wallet even deleted such a counter.

**Fix.** In both wallets, a counter that is ahead ends spending from the allowances then held. A store that is restored without its counter,
or with it, is [a clone](cloned_wallet_spends_twice.md) until the bank has one of the forgotten payments.

**Test.** `UnloadingTest.payRequest_counterAheadOfStore_reusesNoSerial`, and `unloadAllowances_restoredDatabase_throwsAndCannotCatchUp` in
`online.test.js`, which formerly required the reuse. Both failed before the fix. The cheating wallet of the JavaScript tests now deletes its
counters too.

**Cost.** That money returns only at its upload deadline.
