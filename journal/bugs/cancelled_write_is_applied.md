# A cancelled write was applied

`cancelled_write_is_applied` was found by an independent model, testing backups and restores. The prescribed retry of a cancelled compensation, key
replacement or device succeeded.

**Cause.** These writes share their id with later requests that must be able to succeed, so no cancellation was stored.

**Fix.** The shard records each request that got `write_open` under an id, and a cancellation refuses exactly those, also for claims. A device is
cancelled by name. A cancelled revocation also reserves the name, and never keeps an existing device from being revoked. The code is
`reference_conflict`, because a gateway would open the write again for the original cause.

**Test.** Two tests `OpenWritesTest.cancel_*` failed with the fix disabled. The reproduction was reported to fail on 0.6.0, and passed in one run with
the fix.

**Cost.** A table in entry format 5. Cancelling a compensation that 0.6.0 opened refuses every request for that payment, since its reference is
unknown. After a cancelled key removal, a lockout at that version must set a key.
