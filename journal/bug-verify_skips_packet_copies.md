# Open: `backup verify` does not read the copies of packets

`verify_skips_packet_copies`. Found by an independent model, testing restores.

**Symptom.** With one flipped bit in `packet-copies/`, `verify` called the backup intact, and the restored cluster did not settle that
`pending` payment. A gateway logged the damage.

**Cause.** Only gateways know the records' format.

**Status.** Not attempted. `verify` would have to tell damage from the torn end that a node's file may have.
