# One epoch ended all snapshots

`auditor_ends_snapshots_and_backups`. Found by an independent model, testing the ledger and the bank tools.

**Symptom.** After `CutSnapshot(2^63 - 1)` from an auditor, audits and base backups failed, also after a restore.

**Cause.** A shard kept any epoch, and the next one overflowed.

**Fix.** Nodes refuse an epoch above a limit that rises by one a millisecond. From entry format 5 on, a shard ignores epochs above 2^53 - 1
and resets a stored one, which repairs an affected ledger.

**Attempts and alternatives.** A fixed limit only moves the overflow. A limit relative to the shard's epoch lets a client step one shard
beyond the reach of the others.

**Test.** `ShardFormatTest.apply_format5AfterAnOverflowingEpoch_*` and the fuzz test. Reproduction with real processes: it failed on 0.6.0
and passes now.

A node whose clock was ahead still accepted an epoch that the others refused to exceed until that time. The shard now also ignores a cut above the limit
at its own time, which follows the majority of the clocks (`ShardFormatTest.apply_cutAtTheLimit*`).

**Cost and limits.** Until it is revoked, an auditor can still evict snapshots by taking more.
