# A carrier with a revoked receipt dropped the payment

`web_carrier_drops_payment_after_revocation`

**Found by.** An independent model, testing release 0.6.0 in Chromium. Its report has steps and no script.

**Symptom.** A seller learned of a revocation and showed her packet again. The carrier, who still held the revoked receipt, took
"0 new payments".

**Cause.** Revocations travelled only with receipts. Restore epochs, which also invalidate receipts, had the same gap.

**Fix.** Each bundle with packets holds the 3 newest revocations of signing keys and the 2 newest epochs. Separate codes for them
were rejected: codes are scanned in any order and only once, so a packet could be dropped before its revocation was read.

**Test.** `WebWalletFaultTest.carry_packetWhoseReceiptIsRevoked_isTakenAgain`.

**Cost.** With more than one such revocation or epoch, a QR code holds one packet instead of two.
