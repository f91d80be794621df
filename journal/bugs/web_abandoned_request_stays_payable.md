# A sale that was left with Back charged the customer twice

`web_abandoned_request_stays_payable`

**Found by.** An independent model, testing release 0.6.0 in Chromium. Its report has steps and no script.

**Symptom.** A customer paid a mistyped 8.00. The seller pressed Back and sold 0.80, and kept 8.80. With the same price typed
again, the main button led to a second charge.

**Cause.** Only "Change price" and "Cancel sale" ended a request.

**Fix.** A new code marks the open request as abandoned in the same transaction, and the price screen says so. A payment of it
that arrives on the statement unscanned is declined and refunded. One that she scans first is still "Different sale", and at the
same price the main button, "Same purchase", cancels the new code. Cancelling the old request outright was rejected: a customer
who had paid the same price would have to pay again offline, with the first amount locked until its deadline.

**Test.** `WebWalletResultsTest.sell_afterLeavingASale_chargesOnce`.
`WebWalletFaultTest.pay_inTwoTabsAtOnce_usesEachSerialAndRequestOnce` failed with the fix, because its seller uploaded two earlier
sales before scanning them. She now scans them offline, with the same assertions.

**Cost.** The optional field `isAbandoned`. A seller who hands over goods without a scan or "Money arrived", and then makes a new
code, refunds that sale.
