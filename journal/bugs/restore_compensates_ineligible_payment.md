# Ineligible payments were compensated after a restore

`restore_compensates_ineligible_payment` was found by an independent model, testing backups and restores. Under a lost allowance of 1.00, the
guarantee wallet paid 190.00.

**Cause.** A conflict among claims skipped the checks of the expiry and the amount per payment.

**Fix.** The payer's shard makes both checks, against the terms that a claim has brought. While it knows none, it refuses, which keeps the
compensation open during the recovery period.

**Test.** `ClaimsTest.excludePayment_lostAllowance_*` failed with the fix disabled. The reproduction was reported to fail on 0.6.0, and passed in one
run with the fix.

**Cost.** A compensation under a lost allowance waits until some payee's phone files that allowance. Entry format 5.

**The payee's address.** A restored bank does not verify a compensation's address MAC, which was listed as a possible bug. The MAC proves only that the
wallet is registered, and the compensation reads that from the ledger. Verifying it under known key versions was considered and rejected: after a restore with
an outdated `offline/`, a later rotation reuses the lost version, so a genuine payee would get a final refusal, while a forger could name an unknown version.
