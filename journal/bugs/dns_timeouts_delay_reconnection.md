# A reconnection waited for silent DNS servers

`dns_timeouts_delay_reconnection`. Found by an independent model, testing the core on a development build of 0.7.0.

**Symptom.** With lookups that failed after 40 s, a reset of the gateway's links delayed a payment by 39 s.

**Cause.** The [fallback on the last address](dns_outage_prevents_reconnection.md) came only after the lookup had returned.

**Fix.** With an earlier result, a connection waits 0.25 s for the lookup, which goes on in the background.

**Test.** `AddressResolverTest.resolveAddress_lookupBlocks_*`, which fails without the fix. The script's payment now settles at once.

**Cost.** If a name's address has changed and its lookup takes over 0.25 s, one attempt goes to the old address.
