# Wallet commands held a whole statement in memory

Found by an independent model, testing 0.7.0.

**Cause.** `wallet statement` and `wallet refund ID` collected every page first. `wallet list` did so with the phone's payments, and so did the
library after a revocation or a restore.

**Fix.** All work on pages of 1,000. A table's columns widen if a later page needs it. `refund` stops at the payment.

**Test.** `WalletStatementTest` prints 25,000 entries with a heap of 24 MB.

**Cost.** A failure midway leaves partial output, with exit code 1. `SyncResult` still lists every payment that one synchronization changes.
