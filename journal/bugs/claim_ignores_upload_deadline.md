# A lost allowance never expired

`claim_ignores_upload_deadline` was found by an independent model, testing backups and restores. A replaced key took the whole ceiling with a
backdated payment, after the deadline and the grace period.

**Cause.** Only the payer's own date was checked.

**Fix.** A new claim without a verdict is refused once the shard's confirmed time has passed both.

**Other options and wrong guesses.** The first version compared the shard's expiry time, and the reproduction still failed 9 s after the deadline.
That time is held back for gateways' spools, which never contain claims.

**Test.** `ClaimsTest.fileClaim_afterUploadDeadline*` failed with the fix disabled. The reproduction was reported to fail on 0.6.0, and passed in one
run with the fix.

**Cost.** Entry format 5.
