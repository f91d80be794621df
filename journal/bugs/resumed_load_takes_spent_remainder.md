# A resumed load took more than was asked for

`resumed_load_takes_spent_remainder`. Found by an independent model, testing the wallet command of 0.6.0.

**Symptom.** `load 5` failed with 400.00 on the phone. After that was spent, a synchronization moved 405.00 to escrow.

**Cause.** The ceiling includes the remainders at the time of the first attempt, and a retry must repeat that body.

**Fix.** Both wallets store the sum of those remainders. When the answer arrives, they unload from the new allowance whatever the
old ones no longer hold. Planning the load again was rejected: a delayed copy of the first attempt could still be applied.

**A regression of the fix.** An independent model, testing it, found `restored_merge_signs_double_spend`. In a store restored on another machine, the
old allowances cannot be unloaded, so all of them counted as spent. The wallet unloaded that sum from the new allowance, with a serial that the
original had used, and was blocked. Now the allowance of a load that was unanswered when the counter was lost cannot be unloaded either.
`UnloadingTest.synchronize_unansweredMergeInAStoreOnAnotherPhone_signsNothing` and `synchronizeWallet_sentMergeInABrowserWithoutItsCounters_signsNothing` show it.
That missed a browser profile, or a store, that is restored together with its counter. So the wallets also unload nothing from the new allowance if the
bank has seen more under a replaced one than they have, and neither spend nor unload one under which the bank has seen any payment
(`*RestoredWithItsCounter*_signsNothing`). The load then takes its whole ceiling.

**Two gaps of that repair.** Another independent model, testing it, found both.

- `resumed_load_takes_claimed_money`, `resumed_load_takes_released_remainder`: a replaced allowance that was released, or lost in a restore of the bank, also passed for
  the sign of a copy. `load 5` took 405.00 again, and a seller's claim then lacked funds. The wallets now mark the unanswered load when the bank shows a payment that they have
  forgotten, and infer nothing from a missing row. The scenario "a load that is resumed after the release of what it replaces" failed in both before.
- `restored_merge_unloads_twice_after_decline`: a restored store unloaded the replaced allowances although the new one had paid, which proves that its original had unloaded them. It now stops
  spending them and signs nothing (`*_restoredMergeWhoseAllowanceHasPaid_*`, which failed in both wallets before). The declined payment that hid the restore is [another fix](cloned_wallet_spends_twice.md).

**Test.** The scenario "a resumed load does not reload what was spent in between". The reproduction took 40500 before, and takes 500.
`WebWalletUnitTestsTest` runs the JavaScript tests in Chromium, where those of each repair failed on the code before it.

**Cost.** One serial of the new allowance. An allowance for a single payment keeps the excess.

A load that 0.6.0 left unanswered kept it too (`upgraded_load_takes_spent_remainder`, from the same model), because that release stored no sum. Both wallets now derive it from the
ceiling, the amount and the stored unloads. `*_mergeOfAnEarlierRelease_takesOnlyItsAmount` failed in both before.
