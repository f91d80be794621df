# Two empty disks outvoted the only log

`two_empty_disks_discard_receipts`, `two_empty_disks_roll_back_silently`. Two independent models, testing replication and restores, rebooted two hosts without their volumes while the third replica was behind. The shard continued from that replica, `status` was healthy, and payments with receipts were gone.

**Cause.** An empty disk without a recovery record reported that it had never held anything, so it did not count as a loss.

**Fix.** Once any member has a log, such a disk counts as a loss, and a majority of losses waits. The exception is a voter of an interrupted founding: it has a term, and no log has two entries of one term. Counting only disks with term 0, the first design, would miss a disk that kept its vote file and lost its log. In a joint configuration, a lost majority of the new members alone now suffices.

**Tests.** `RecoveryRoundsTest` and `MajorityLossTest`. Both reproductions fail on 0.6.0 and pass now.

**Cost.** The shard also waits when the third replica is current, because nobody can prove that. If the two disks are gone, it then needs [an export and a restore](override_destroys_later_credits.md).
