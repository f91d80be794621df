# Hang-ups from many addresses close a gateway

`hangups_from_many_addresses_close_gateway`. Found by a model, as the remainder of [the fix for one address](hangup_flood_closes_gateway.md). Partly fixed.

**Symptom.** While junk uploads hung up, each from a new address of one /16, another client got 8 of 40 new connections.

**Cause.** Hang-ups were attributed only to addresses and IPv6 /64s, of which one network has thousands.

**Fix.** They are also attributed to the /24 and /16, or the /48 and /32. A client is charged only for what comes from prefixes that are no heavier than its own.

The old rule had a second fault, found by reading it: an address that became heavy took its earlier uploads out of everyone's share. With two uploads from each new
address, nothing bounded the backlog, in which valid hang-ups wait too. Those uploads now stay counted.

**Test.** `DisconnectSourcesTest.getBacklogShare_floodUsesNewAddressesOfOneNetwork_*` and `getBacklogShare_eachNewAddressBecomesHeavy_*` failed before. The
reproduction now serves 40 of 40. The known issue's case spreads its addresses over 250 networks instead, and serves 6 of 40.

**What has no fix.** Take new addresses from as many networks as phones have, which together send more than the gateway can open. Before the handshake, such a
connection looks like a phone's. After it, the client can put a whole upload into the socket and leave, so it can no longer be refused. Any packet in it may be
valid, which only opening that packet shows, and a relay may carry one valid packet among junk, so a sample shows nothing. To settle those within 30 s, the gateway
must admit no more connections than it can serve, and it cannot choose the phones among them. The only alternative breaks P2, so the gateway closes, and phones try another.

**Cost.** Up to 196,608 remembered prefixes instead of 65,536. The backlog of hang-ups can reach four limits, one for each size of prefix and one for the rest.

**Fixed** by restating that limit of P2. [The intake](../one-intake.md) refuses a hang-up like any upload and closes no connection, so the penalties by address are gone. The case is now a regression test.
