# The web wallet's takings changed closed days, and hid duplicates

Found by an independent model, testing 0.7.0 in Chromium. The Java wallet has no takings.

| Symptom | Cause | Fix |
|---|---|---|
| A code of 23:58 that was paid after midnight counted on the earlier day | An unscanned payment had its request's time | It has its own time, bounded by the request's and the settlement's. |
| A day that ended with a queued refund changed later | A refund had the bank's time, and today's until then | It has the time when it was made, as an offline sale has. |
| A second, unscanned payment of one code counted as a sale | Sales were counted by payment | They are counted by request, and the day names its unscanned amount. |

The second reverses [an earlier choice](web_offline_refund_missing_from_totals.md). Matching the bank's day had no value, because offline sales do not match it either.
An unscanned duplicate stays in the day's amount, as it does at the bank: only the seller knows whether both customers got goods.

**Test.** Three `computeTakings_*` tests in `reports.test.js`.
