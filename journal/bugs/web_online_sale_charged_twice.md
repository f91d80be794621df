# An online seller who went Back charged the customer twice

Found by an independent model, testing 0.7.0 in Chromium.

**Symptom.** A customer paid 3.50, and the seller's phone synchronized. She went Back, typed 3.50 again and scanned the reply:
"Already counted. 3.50 is still due". Offline the same steps offered "Same purchase".

**Cause.** A sale counted as open until any payment of it was stored, so a synchronization could end it. The tests ran it only offline.
The same cause had three more effects:

- A mistyped price that arrived while she typed the new one stayed in her takings, although the screen had said that it goes back.
- If it arrived just after a new code of the same price, it was refunded before she could scan it.
- "Change price", "Cancel sale" and "Same purchase" failed or disappeared once the money had arrived.

**Fix.** `wallet/sales.js`: only the seller's actions end a sale. The price screen's route names the request that it abandons, so what it
announces holds whatever arrives meanwhile. The refund of an abandoned request waits up to 5 minutes while an open one has its price.

**Rejected.** Refunding every unscanned payment at the next code would make the outcome independent of all timing. But a seller who has seen
the money arrive, and left with Back, would lose a sale that 0.7.0 kept. The price screen now tells her that she keeps it, and offers the refund.

**Test.** `sales.test.js` runs 10 sales with each phone offline or online, with the seller synchronizing once after any step, and with the customer
connecting at any step. `WebWalletResultsTest.sell_onlineAfterLeavingAPaidSale_chargesOnce` runs the screens in Chromium.

**The Java wallet** has no Back and no abandoned requests, and gave `other_request` in both orders already.
