# A relay's outdated deny list overrides a synchronization

`stale_deny_list_replaces_current`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** A seller who had synchronized after an activation declined that payer after one contact.

**Cause.** A list keeps its date while its content is unchanged, so any different list from the meantime looks newer.

**Failed attempt.** The wallet stored the bank's time whenever a status had its checksum, and took no older list from a peer. The
reproduction passed. But an independent model, testing the fixes of the wallets, found `stale_gateway_confirms_old_deny_list`: during a
shard's outage a gateway serves an old list, so the seller ignored a newer one and accepted a frozen payer. The change was undone.

**Why it stays open.** The wallet needs the date of the gateway's list, which the sync message lacks.

**Test.** The expected failure `stale_deny_list_replaces_current` in `tools/known-issues`.
