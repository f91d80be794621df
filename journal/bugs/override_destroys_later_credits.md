# A shard resumed after it had lost commits

`override_destroys_later_credits`, `returned_node_diverges_after_override`, `override_reuses_key_id`, `override_refused_after_majority_loss`, `follower_resumes_after_override`, `revocation_ignored_after_override`. Independent models, testing restores, overrode recoveries that discarded entries. Later payments got receipts but no credits, a returning member brought its log back, key ids were certified twice, a revocation was ignored, and a continuous backup mixed two histories. The command also refused two of the three waits that ask for it.

**Cause.** The shard continued from a shorter log, while other shards, gateways and phones remembered the longer one. It reused transfer sequences, serials, terms and document versions.

**Fix.** An override resumes a shard only if a majority has no detected loss, which is ordinary Raft. Otherwise it refuses, or with `--export-only` makes the shard serve nothing but a backup. The restore then supplies the serial floor, new keys and a new TLS authority.

- The mark is a Raft term of 10^12. A marker file, the first design, would have needed its own replication and would vanish with a disk.
- The shard's time stops, so the restore tells phones the right time from which to repeat payments.
- A restore checks the transfer sequences of every pair of shards, since the totals can balance by coincidence.
- The shard refuses a backup follower, whose directory may hold the lost commits.
- The command asks each replica which consent it needs, and checks the answer.

Aligning the sequences instead is unsound: a copy of a lost payment would settle again and credit twice, and batches hold only netted amounts.

**Tests.** `RecoveryRoundsTest`, `RecoveryTest`, `CausalReplayTest` and `MajorityLossTest`. The reproductions fail on 0.6.0, and assume that a lossy override resumes. The first four were replaced by ones that follow the new procedure, and those pass.

**Cost.** The loss of a majority of one shard's disks interrupts the whole bank for a restore. If the survivor lacks transfers that another shard remembers, its export is refused, and only an earlier or a continuous backup helps.
