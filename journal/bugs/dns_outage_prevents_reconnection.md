# A DNS outage kept links from reconnecting

`dns_outage_prevents_reconnection`. An independent model, reading the transport, listed it as a lead, and another reproduced it with a hosts file.

**Symptom.** The nodes' name stopped resolving, and 35 s later they paused for 4 s. The gateway replaced its connections, could open none, and still answered `retry` after 30 s, although all nodes ran.

**Cause.** Each connection resolved the name anew, and the JVM keeps a result for only 30 s.

**Fix.** If a lookup fails, a process uses its last result for that address. TLS authenticates the node, so an outdated address cannot reach a wrong one.

**Test.** `AddressResolverTest`, which fails without the fallback. The reproduction failed before and passes now.

**Cost.** A connection still waited for the lookup to fail, [until a later fix](dns_timeouts_delay_reconnection.md). A process that starts during the outage has no earlier result, and needs DNS.
