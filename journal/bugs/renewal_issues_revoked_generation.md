# A renewal issued a revoked generation

`renewal_issues_revoked_generation`. Found by an independent model, testing [revocation by generation](revoked_gateway_keeps_renewed_certificate.md) before its release.

**Symptom.** While shard 0 was down, `tls renew gateway-0` with an old `cluster.json` replaced a valid certificate with one that the nodes refused.

**Cause.** The generation came from that file alone.

**Fix.** Without shard 0, the generation is at least that of the holder's certificates in `offline/`.

**Test.** `OutdatedOperatorFilesTest.renew_outdatedClusterConfig*`. The reproduction passes now.

**Cost and limits.** If both `cluster.json` and `offline/` are outdated, the renewal only warns that the revocations may be, and its certificate is refused.
