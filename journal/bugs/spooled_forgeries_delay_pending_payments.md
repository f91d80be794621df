# Open: spooled forgeries delay pending payments

`spooled_forgeries_delay_pending_payments`. Found by an independent model, testing [verification on the leader](../verify-once.md), whose regression it is.

**Symptom.** With 3 nodes and 3 gateways of 2 processors each, on a crowded host, a client filled the spools during a shard's outage. 20 valid payments then got `pending`.
Each row is one run, and none lost a payment.

| Junk that got `pending` | Their gateway | They settled after the shard's return by |
|---|---|---|
| 285,000 that name a used serial | Stays up | 11 s |
| 252,000 that name an unused serial | Stays up | 73 s: open |
| 226,000 that name a used serial, after the floods above | Is killed | More than 150 s: fixed |
| 450,000 of those, on a new cluster with the fix | Is killed | 16 s |

The case spools 398,000 on four gateways: a delay of 50 s, and none with 0.7.0, which answers `forged` at once. In an earlier run those gateways were still not ready two minutes later, because of their spools' age.

**Cause of the open part.** A gateway used to reject a forgery at once, and to verify its own spool, whose capacity is sized for that. Now the spools of all gateways
wait for one leader. A forgery that names an unused serial costs it a library verification, in the queue of the valid payments, and its copy on a node costs another.

**Not attempted.** Verifying on the gateway before `pending` would load gateways during an outage, and would not stop validly signed junk with wrong hints. The capacity for
`pending` should be a limit for each shard, derived from its leader's verification rate and divided among the gateways.

**The fixed part.** A leader refuses junk that matches no unused serial, and one refused packet keeps a node's whole copy file. A gateway then fetched no further file until its
next poll, and the node offered its oldest file again after 8 s. So about ten files could starve all later ones for as long as junk arrived. Now a node offers its files in turn, and a gateway
continues after an undecided file of a shard.

**Test.** The known issue's case, which runs on demand. `PacketCopyServiceTest` and `CopyReplayerTest` cover the fix.

**Fixed** by [the intake](../one-intake.md), which verifies a sample of the payments of a shard that is down, and all after a forgery. Validly signed junk with wrong hints was not tested. The case is now a regression test.
