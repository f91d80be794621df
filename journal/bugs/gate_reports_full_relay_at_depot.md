# A gate falsely reported a full relay

`gate_reports_full_relay_at_depot`. Found by an independent model, testing the wallet command of 0.6.0.

**Symptom.** After a complete contact with a depot that held over 10,000 packets, `relay connect` advised `relay depot on`.

**Cause.** `Contact.getSummary` counted packets that the peer never offers.

**Fix.** Packets count as refused only if the peer used all of the announced capacity. If there was none, a peer that announces the online
score, as a depot does, refuses nothing.

**Test.** `CapacityTest.getSummary_*` failed without the fix. The reproduction passed in one run.

**Cost.** A full relay does not say so to an online peer that would have forwarded packets.
