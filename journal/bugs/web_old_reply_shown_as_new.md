# A reply that was already counted got a green "Accepted"

`web_old_reply_shown_as_new`

**Found by.** An independent model, testing release 0.6.0 in Chromium. Its report has steps and no script.

**Symptom.** A seller left "Money arrived" without scanning. The next day the same reply was "Accepted", dated now.

**Cause.** The paid request stayed current until the next one, and the result ignored that the payment was already in the totals.

**Fix.** "Next sale" closes the request. A scan records when an already stored payment settled. It reads "Already counted" unless
it is for the current request and settled at most 5 minutes earlier. Treating every stored payment as counted was rejected: a
background synchronization between payment and scan would then discredit an honest customer.

**Test.** `WebWalletResultsTest.scan_paymentOfASaleThatIsOver_isAlreadyCounted`.

**Cost.** A first scan more than 5 minutes after the money arrived is amber, with the time of the sale.
