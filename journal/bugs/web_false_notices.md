# Eight smaller false statements in the web wallet

`web_false_notices`

**Found by.** An independent model, testing release 0.6.0 in Chromium. Its report has steps and no script.

**Symptom.** "You can now spend it" after an unload; a return date that ignored a restore or had passed; an unload "on its way"
that had arrived; a lost load "loaded on another phone"; "invalid signature" without advice under a revoked key; a limit described
as the seller's; a reply shown after its refund; "cannot be reached" beside "Online".

**Cause.** Each text was chosen from one stored fact, and not checked against later ones or against what the phone cannot know.

**Fix.** A load's notice follows the spendable amount, and the connection error follows the last synchronization. A refunded
payment shows its refund on both phones. A revoked key and a load that may be lost have their own texts. The phone does not know a
restore's grace period, or whether an unconfirmed unload has arrived, and now says so. The limit is described as this phone's.

**Test.** `WebWalletScreensTest.notices_afterTheirCauseHasEnded_areWithdrawn` and
`home_afterExpiryAndDeadline_explainsEachAmount`, `WebWalletRestoreTest`, and
`WebWalletFaultTest.wallet_afterKeyRevocationAndReenrolment_spendsOnlyWhatIsSafe`. The reworded texts of the limit, the unload and
the grace period have no test. We removed five of the fixes, and a test failed at the assertion for each: the load's notice, the passed date, the connection error, the lost load and the revoked key.

**Cost.** The optional field `mayBeLost`.
