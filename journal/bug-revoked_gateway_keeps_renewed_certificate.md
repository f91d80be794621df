# A revoked gateway keeps its renewed certificate

`revoked_gateway_keeps_renewed_certificate`. Found by an independent model, testing the fixes of access and restores.

**Symptom.** With an `offline/` from before a renewal, the gateway still deposited and received rotated keys.

**Why it stays open.** Not attempted yet.

**Test.** The expected failure `revoked_gateway_keeps_renewed_certificate` in `tools/known-issues`.
