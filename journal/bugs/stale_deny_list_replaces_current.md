# A relay's outdated deny list overrode a synchronization

`stale_deny_list_replaces_current`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** A seller who had synchronized after an activation declined that payer after one contact.

**Cause.** A list keeps its date while its content is unchanged, so any different list from the meantime looks newer.

**Failed attempt.** The wallet stored the bank's time whenever a status had its checksum, and took no older list from a peer. The
reproduction passed. But an independent model, testing the fixes of the wallets, found `stale_gateway_confirms_old_deny_list`: during a
shard's outage a gateway serves an old list, so the seller ignored a newer one and accepted a frozen payer. The change was undone.

**Fix.** A sync response over HTTPS carries the date of the gateway's own list, which is old if the list is. The wallet stores that date if
its checksum is equal, and also the date of a newer equal list from a peer. It ignores lists that are not later. The gateway's date
is unsigned, so it lapses when the signing key that was current is revoked. The web wallet takes lists only from gateways.

**Test.** `DenyListStoreTest`, with a current and an outdated gateway. The reproduction failed before and passes, and
`stale_gateway_confirms_old_deny_list` still passes.

**Cost.** About 45 bytes in each response with a status over HTTPS. Datagrams [carry the date too](new_seller_takes_stale_deny_list.md).
