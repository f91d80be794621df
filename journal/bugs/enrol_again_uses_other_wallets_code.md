# Enrolling again used up another wallet's code

`enrol_again_uses_other_wallets_code`. Found by a model, reading the fix of `till_misses_refund_after_restore`.

**Symptom.** `wallet enrol --again` with the code of another wallet failed with "needs its own store", but the bank had already accepted the code. That
wallet's phone was locked out, and from a till the till's own key became that wallet's key.

**Cause.** The library compared the wallet ids only when it stored the bank's answer. The web wallet reads the id from the code first.

**Fix.** `OnlineWallet.enrol` does that too, before any call.

**Test.** `MerchantScenarioTest.enrol_storeOfAnotherWallet_doesNotUseTheCode` failed without the fix.

**Cost.** The position of the wallet id in a code is now part of the protocol.
