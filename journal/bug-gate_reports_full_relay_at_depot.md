# A gate falsely reports a full relay

`gate_reports_full_relay_at_depot`. Found by an independent model, testing the wallet command of 0.6.0.

**Symptom.** After a complete contact with a depot that holds over 10,000 packets, `relay connect` advises `relay depot on`.

**Cause.** `Contact.getSummary` counts packets that a depot never offers.

**Why it stays open.** Not attempted yet.

**Test.** The expected failure `gate_reports_full_relay_at_depot` in `tools/known-issues`.
