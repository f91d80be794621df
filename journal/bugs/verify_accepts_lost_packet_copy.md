# Verification accepted an emptied packet copy

`verify_accepts_lost_packet_copy`. Found by an independent model, testing upgrades and restores.

**Symptom.** `backup verify` called a backup intact whose copy of a `pending` payment was cut to 0 bytes. The restored cluster never settled
it.

**Cause.** No bytes stood for a file that the follower had just deleted.

**Fix.** Only a missing file does.

**Test.** `BackupFaultTest.create_nodeHasPacketCopies_*`, whose new assertion fails without the fix. The script failed before and passes.

**Damage on the node,** `verify_accepts_copy_damaged_on_node`, came before the file's checksum. `verify` and a restore now also check each record's own. They accept a partial last
record of a plausible length, since a node may be appending it. That names the damage, but the payment still needs the old spool or a phone. The same test and the script fail without it.

**Cost.** None.
