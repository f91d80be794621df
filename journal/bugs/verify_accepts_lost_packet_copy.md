# Verification accepted an emptied packet copy

`verify_accepts_lost_packet_copy`. Found by an independent model, testing upgrades and restores.

**Symptom.** `backup verify` called a backup intact whose copy of a `pending` payment was cut to 0 bytes. The restored cluster never settled
it.

**Cause.** No bytes stood for a file that the follower had just deleted.

**Fix.** Only a missing file does.

**Test.** `BackupFaultTest.create_nodeHasPacketCopies_*`, whose new assertion fails without the fix. The script failed before and passes.

**What remains.** The finder also damaged the file on its node before the follower saved it. The backup then holds what the node had, and
`verify` does not read the records inside, whose format only gateways know. Reading them would name the damage but not bring the payment
back, which needs the old spool or a phone. It was not attempted. The case is `verify_accepts_copy_damaged_on_node`.

**Cost.** None.
