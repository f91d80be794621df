# A hung disk on one member stopped the shard at another's clean reboot

`hung_member_blocks_clean_reboot`. An independent model, testing replication, blocked one follower's writes and rebooted the other after SIGTERM. Payments stayed `pending` until an override.

**Cause.** A stopping replica takes a [witness](reboot_with_member_down.md) only if a member does not answer. It asked with a query that is answered from memory, but its recovery needs one that flushes the log.

**Fix.** It asks with the recovery's query, and prefers a witness that has answered it within 1 s. If none has, any running member is the witness.

Always leaving a witness was rejected by analysis: every plain restart would then fail if that one member died meanwhile.

**Test.** `RestartTest.start_cleanRebootWhileAMembersDiskHangs_resumes`, which fails without the fix. The reproduction passes now.

**Cost.** A stop can take 1 s longer. Beside a member whose flush takes over 1 s, the next start needs its witness.
