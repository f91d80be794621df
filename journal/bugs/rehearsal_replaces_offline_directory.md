# A rehearsal replaced the production `offline/`

`rehearsal_replaces_offline_directory` was found by an independent model, testing the operator's tools. An operator who followed the output of
`restore --rehearsal` lost the TLS authority, and `tls renew operator` then locked her out.

**Cause.** A rehearsal printed a real restore's instructions, and nothing tied `offline/` to a cluster.

**Fix.** A rehearsal says to keep the old directory and to delete its own. No certificate or authority is created unless `offline/` and `operator/`
share an authority. Key changes and revocations stay possible, since they do not depend on it.

**Test.** `BackupFaultTest.restore_rehearsed*` and `ClusterProvisionerTest.issueCertificate_offline*` failed with the fix disabled. The reproduction
was reported to fail on 0.6.0, and passed in one run with the fix.

**Cost.** None.
