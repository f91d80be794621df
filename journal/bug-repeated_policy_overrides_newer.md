# Open: a repeated lost policy overrides a newer one

`repeated_policy_overrides_newer`. Found by an independent model, testing restores.

**Symptom.** A restore lost two policy versions. The operator set `max_escrow`, and the bank then repeated its latest lost update, which
removed that limit with status 200.

**Cause.** The restored cluster uses the lost version numbers again, so the repeated update expects the version that the new one got.

**Status.** Not attempted. The manual now puts the lost policy first. A fix must record which versions were written since the restore.
