# Host names with an underscore were accepted

`underscore_host_name`. Found by an independent model, testing hostile environments.

**Symptom.** `init` accepted `bank_1`, and `status` and the wallet then failed.

**Cause.** `java.net.URI` has no host for such a name.

**Fix.** `init` and the topology commands refuse it. Stored topologies still open.

**Test.** `ClusterLayoutTest.parseNode_invalidSpec_*`. Reproduction with real processes: it failed on 0.6.0 and now stops at `init`; one
that expects the refusal passes.

**Cost and limits.** Such a host needs an alias or its IP address.
