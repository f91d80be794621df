# A flood of hang-ups closed a gateway to everyone

Known bug 2. A model that reviewed the journal and the code found that a few full junk requests that hang up close all new connections.

**Cause.** The backlog of disconnected senders counted against every client.

**Fix.** `DisconnectSources` attributes hang-ups to addresses. What an address with over 512 KiB of them has caused counts only against that address.

**What remains.** Clients that share the address of a flood are closed with it. A flood from hundreds of addresses looks like a crowd, and closes the gateway to all: to stay open, it would have to drop hang-ups or settle them late.

**Tests.** `UploadHandlerTest.connect_backlogOfHungUpClientsIsFull_isClosedUntilBacklogSettles` connects from a second address; `DisconnectSourcesTest`. No flood was run against separate processes.
