# An override counted a damaged log as intact

`override_resumes_truncated_log`. An independent model, testing the new override rules, flipped a bit in a rebooted node's last log segment. With one member behind and one lost, the override resumed the shard without 10 receipts.

**Cause.** A start cut the last segment at its first invalid record, as for a torn write. After a reboot nothing showed the loss.

**Fix.** If a valid record follows the invalid one, or a damaged header precedes a record, the start logs an error and saves a marker before it cuts. Without a recovery record, a marked replica counts as having lost entries until it has recovered. Counting every cut would turn an ordinary power failure under load into a restore.

**Test.** `RecoveryTest`. The reproduction failed before and passes now.

**Cost.** A start reads the unused rest of one segment.

**Still open** (`override_resumes_damaged_log_end`). Damage that no valid record follows cannot be told from a torn write. It loses entries only together with a reboot, a member that lacks them, a lost third member and an override.
