# A rejection reset the limit for a customer

`web_payer_limit_omits_rejected`

**Found by.** An independent model, comparing the two wallets in Chromium.

**Symptom.** Under a limit of 10.00, an offline seller accepted 5.00 from a payer whose 10.00 had been rejected. The Java wallet
declined it.

**Cause.** `exceedsPayerLimit` summed only pending payments.

**Fix.** It also sums rejected ones, as the Java wallet does.

**Test.** `WebWalletResultsTest.rejection_afterTheScan_replacesAcceptedAndCountsTowardsTheLimit`, which fails in Chromium if the sum omits rejected payments.

**Cost.** A rejected payment occupies the limit for as long as the phone keeps it.
