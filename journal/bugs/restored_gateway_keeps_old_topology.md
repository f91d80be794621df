# A restored gateway used the old cluster's caches

`restored_gateway_keeps_old_topology`. Found by an independent model, testing restores.

**Symptom.** On its former host, a gateway called the old nodes for good.

**Cause.** Caches named no cluster, and a restore restarts the versions.

**Fix.** The data directory records a digest of the gateway's initial key ring, which differs after each restore. Other caches are renamed;
the spool stays. Without that record, a restored gateway sets aside caches older than its key ring's file.

**Attempts and alternatives.** A gateway's configuration has no cluster id, and the TLS authority also changes within one cluster.

**Test.** `ForeignCachesTest`. Reproduction with real processes: it failed on 0.6.0 and passes now.

**Cost and limits.** Caches in an operator's directory are not bound: use the directory that the restore wrote.
