# The `tls` commands trusted `cluster.json`

`tls_commands_trust_local_topology` was found by an independent model, testing the operator's tools. With an outdated file, `revoke-superseded` locked
out a gateway and `renew` readmitted a revoked operator.

**Cause.** Servers and revocations came from the local file.

**Fix.** They come from shard 0. `list`, and `renew` with names, fall back to the file with a warning, because expired certificates make the cluster
unreachable.

**Other options and wrong guesses.** Recording revocations in `offline/` would miss those of 0.6.0, and that directory can be outdated too.

**Test.** `OutdatedOperatorFilesTest.revocations_*` failed with the fix disabled. The reproduction was reported to fail on 0.6.0, and passed in one
run with the fix.

**Cost.** `tls renew` without names fails while shard 0 is unreachable, and prints the command with names.
