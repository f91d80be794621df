# Open: a gateway with a full disk copies a failed gateway's backlog repeatedly

`full_disk_multiplies_copies`. Found by an independent model, testing [the copies of hang-ups](hangup_backlog_lost_with_gateway.md), whose regression it is.

**Symptom.** During a shard outage, one gateway had crashed with a backlog and another had a full disk. The copies on a node grew from 3.4 to 20.2 MB in 70 s, and the second gateway closed 10% to 35% of new
connections. No payment was lost. A node that fills up this way can back no `pending`.

**Cause.** The move to the shard's partition stores a new copy even if the local append fails, and only that append lets the source be deleted.

**Not attempted.** Copying only after the append should end the growth. The copies of hang-ups stay, because without them the payments were lost.

**Test.** The known issue's case, which runs on demand.

**Cost.** None, since nothing was changed.

**Fixed** by [the intake](../one-intake.md), which copies a packet for `pending` only after its append has succeeded. The case is now a regression test.
