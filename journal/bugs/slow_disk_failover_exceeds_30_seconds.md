# Open: a failover on very slow disks takes over 30 s

`slow_disk_failover_exceeds_30_seconds`. Found by an independent model, testing the core on a development build of 0.7.0.

**Symptom.** With fsyncs of 3 s on every node and the leader killed, the next payment settled after 36 to 41 s. 0.6.0 took 22 to 25 s, and
fsyncs of 1 s give 15 s.

**Cause.** Each append syncs the log and then `tail`, so the new leader's first entry and the payment's take 6 s each, after the election's
three fsyncs.

**Why it stays open.** It is the cost of telling a damaged end of the log from a torn write. If both files were synced at once, `tail` could
be ahead of an intact log after a power loss; a whole cluster would then look damaged and wait for a restore. If `tail` were synced after
the acknowledgement, an override could lose receipts again, which is the worse bug. Neither was built.
