# A flood of hang-ups closed a gateway to everyone

Known bug 2. A model that reviewed the journal and the code found that a few full junk requests that hang up close all new connections.

**Cause.** The backlog of disconnected senders counted against every client.

**Fix.** `DisconnectSources` attributes hang-ups to addresses. What an address with over 512 KiB of them has caused counts only against that address.

**Many addresses.** Against separate processes, junk from 300 alternating addresses left another client 5 of 40 new connections, because an address was forgotten with a half-life of 10 s. It now stays heavy with one of 10 minutes, among 65,536 addresses, and that client got 40 of 40 after 90 s of the flood.

**What remains.** Clients that share the address of a flood are closed with it. A flood that keeps using new addresses is [another bug](hangups_from_many_addresses_close_gateway.md).

**Tests.** `UploadHandlerTest.connect_backlogOfHungUpClientsIsFull_isClosedUntilBacklogSettles` connects from a second address; `DisconnectSourcesTest`.
