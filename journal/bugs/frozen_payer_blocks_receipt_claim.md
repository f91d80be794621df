# A frozen payer blocked a receipt

`frozen_payer_blocks_receipt_claim` was found by an independent model, testing backups and restores. The claim stayed open with `wallet_frozen`.

**Cause.** Its payout was treated as a new debit, although it stands for a payment from escrow.

**Fix.** The payout of a claim ignores a freeze.

**Test.** `ClaimsTest.payClaim_frozenPayer_*` failed with the fix disabled. The reproduction was reported to fail on 0.6.0, and passed in one run with
the fix.

**Cost.** Entry format 5.
