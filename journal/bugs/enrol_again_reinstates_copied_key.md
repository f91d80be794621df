# `enrol --again` undid a key replacement

`enrol_again_reinstates_copied_key`. Found by an independent model, testing the wallet command of 0.6.0.

**Symptom.** After `bank replace-key` and the owner's `enrol --again`, a copy of her directory spent the whole balance.

**Cause.** The command created a key only if the directory had none.

**Fix.** It writes `wallet.key.new` first, so that a lost answer can be repeated, enrols that key, and then replaces the old one.

**Test.** `WalletCommandTest.enrolAgain_afterKeyReplacement_locksACopyOut` failed before the fix.

**Cost.** Allowances of the former key return at their upload deadline.
