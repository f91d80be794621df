# A renewal revived a revoked certificate

`reissue_revives_revoked_certificate` was found by an independent model, testing [revocation by name](removed_gateway_keeps_access.md) before its release.
After `tls revoke NAME` and `tls renew NAME`, a stolen certificate that `offline/` lacked was valid again.

**Cause.** The renewal lifted the revocation of the name, and left only the known serial numbers revoked. That was meant to keep the name usable, and was the wrong trade.

**Fix.** A revoked name stays revoked. `tls renew` and `tls issue` refuse it, and say to use another.

**Test.** `OutdatedOperatorFilesTest.revocations_*` requires the refusal. Before, it required that the same renewal succeeded.

**Cost.** A holder who is readmitted needs a new name. Revoking by serial number keeps the name usable.
