# A refund made offline was in no total

`web_offline_refund_missing_from_totals`

**Found by.** An independent model, testing release 0.6.0 in Chromium. Its report has steps and no script.

**Symptom.** After an offline refund of 6.00, the day read 8.60 instead of 2.60 until the next synchronization.

**Cause.** Totals used `refundedAmount`, which sums only paid refunds.

**Fix.** A queued refund is a posting of today, marked "still to be refunded", and a `Pending` row in the CSV. Dating it for good
by the moment it was made was rejected, because the day would then differ from the bank's statement and from the wallet's other
phones.

**Test.** `WebWalletMerchantTest.refund_ofAnEarlierDay_countsTodayWhetherQueuedOrPaid`.

**Cost.** A refund that is still queued at midnight moves to the next day.
