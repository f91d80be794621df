# Concurrent commands lost certificates

`concurrent_issue_loses_certificates` was found by an independent model, testing the operator's tools. Four parallel `tls issue` commands left
operators' certificates that could not be revoked.

**Cause.** Each command rewrote the index without a lock, and `tls revoke` knew only the index.

**Fix.** Changes of the authority wait for `offline/tls.lock`. A certificate gets its file name only after it is recorded. `tls revoke` accepts a
serial number that the index lacks, with a warning.

**Test.** `ClusterProvisionerTest.issueClientCertificate_concurrently_*` failed with the fix disabled. The reproduction was reported to fail on 0.6.0,
and passed in one run with the fix.

**Cost.** An empty file in `offline/`.
