# A compensation voided a receipt

`compensation_voids_receipt` was found by an independent model, testing backups and restores. Two sellers with receipts for 5000 ended with 2000 and
0, because an operator had requested compensations first.

**Cause.** The request marked the claim as rejected for good, to prevent a double payout, whatever was paid.

**Fix.** The gateway first closes the compensation on the guarantee wallet's shard, which returns the amount paid. The claim then moves its whole
amount: that part to the guarantee wallet, and the rest to the payee. Under a lost allowance the receipt also takes back its serial. Claims that 0.6.0
stored become displaced ones. The audit accepts a second payout only with that exact repayment, unless the compensation may be past retention.

**Other options and wrong guesses.** Paying only the rest would leave the audit unable to check the sum, since no event has the payment's amount.

**Test.** `ClaimsTest.payCompensatedClaim_*` failed with the fix disabled. `FeedReplayTest` covers the audit. The reproduction was reported to fail on
0.6.0, and passed in one run with the fix.

**Cost.** Two commands and a table in entry format 5. A payment id can have three `compensation` events, which the audit of 0.6.0 reports.
