# A replacement phone omitted earlier sales

`web_replacement_phone_omits_sales`

**Found by.** An independent model, testing release 0.6.0 in Chromium. Its report has steps and no script.

**Symptom.** After 18.90 of sales, a key replacement and a sale of 1.00 on a new phone, the day read 1.00, and the earlier sales
could not be refunded.

**Cause.** `adoptPayment` skipped a sale whose device the bank does not name, and the bank names only added devices.

**Fix.** It stores every sale on the statement, under "Another phone" if need be. A cursor from an earlier release may have passed
such sales, so the statement is read once more from its start. Purchases of the earlier phone are still not listed.

**Test.** `WebWalletMerchantTest.takings_onAReplacementPhone_includeEarlierSales`, which also covers the old cursor.

**Cost.** The optional field `isCursorComplete`, and one full read of each web wallet's statement after the upgrade.
