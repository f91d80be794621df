# A phone stayed with a gateway that was cut off

`upload_stays_on_partitioned_gateway`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** In 91 s, 79 HTTPS uploads went to a gateway without a link to the nodes, although another was healthy.

**Cause.** `ApiClient` took every status 200 for success, also one whose packets were all `pending`.

**Fix.** A response with an undecided packet, or with a section refused as unavailable, moves the client to the next gateway. The packets
are not repeated within the call, which would multiply the load on an overloaded bank. The web wallet can reach only its own origin, and is
unchanged.

**Test.** `ApiClientTest.execute_undecidedPacket_sendsNextCallToAnotherGateway`; its four cases failed before the fix. The reproduction now
passes.

**Cost.** While a shard is down, each repeated upload may need a TLS handshake and leaves a copy in another spool.
