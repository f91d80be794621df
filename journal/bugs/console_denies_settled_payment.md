# The console denied a settled payment while a shard was down

`console_denies_settled_payment`

**Found by.** An independent model, testing release 0.6.0 in Chromium. Its report has steps and no script.

**Symptom.** With the payer's shard down, a settled and partly refunded payment was "not on record" under its payee. So was a
compensated payment under the guarantee wallet, on a healthy cluster.

**Cause.** `PaymentSearch` took a refund or compensation without its payment as proof that the payment was absent.

**Fix.** Such a match is "cannot tell" if the search has gaps. A compensation that the wallet paid is looked up among its
recipient's rejected payments. `offpay bank payment` uses the same search.

**Test.** `ConsoleOutageTest`, and `checkDoubleSpend` in `ConsoleTest`. Each failed with its part of the fix removed.

**Cost.** One more list is read for a look-up under the wallet that paid a compensation.
