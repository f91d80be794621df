# A baseline could not hold a large balance

`baseline_refuses_large_balance`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** `audit --baseline` refused a balance above 2^53 - 1.

**Cause.** It was parsed with the limit of one amount.

**Fix.** Balances are parsed up to 2^63 - 1.

**Test.** None in CI. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** None.
