# A late payment occupied the payer limit for ever

Found by an independent model, testing 0.7.0 in Chromium. Both wallets had it.

**Cause.** The limit counted every rejected payment, also one that the seller had merely uploaded too late.

**Fix.** It omits those rejected as `expired`. The Java wallet stores the sums, so version 3 of its store subtracts them once.

**Test.** The shared scenario "a payment that was rejected as expired", and `StoredFormatTest.open_version2WithAnExpiredPayment_*`.
