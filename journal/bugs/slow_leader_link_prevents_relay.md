# A gateway stayed on a congested link to the leader

`slow_leader_link_prevents_relay`. Found by an independent model, testing the core on a development build of 0.7.0.

**Same cause.** `slow_inbound_leader_stalls_shard`, by the same finder.

**Symptom.** With 2,000 B/s between one gateway and the leader, 500 payments took 65 s, where 0.6.0 took 1 s through a relay. With 5,000 B/s
on every link into the leader, it kept its role, and uploads took 62 s or more; 0.6.0 stalled like that at 20,000 B/s.

**Cause.** A link counted as usable while any bytes arrived. The fix of [thin links](thin_links_cause_elections.md) had extended that to
parts of a TLS record.

**Fix.** When a call times out, a ping follows it on the same connection. If that takes over 0.6 s, the data waits on the network, and calls
prefer a relay for 60 s. A leader that most gateways reach through relays hands over. Undoing the earlier fix was considered and dropped: a
gateway whose links are all thin would never finish a record.

**Test.** `RelayTest.call_directLinkTooSlowForTheRequest_usesARelay`, which fails without the fix. The first script now settles all payments
in 20 s, and the second hands over and settles each upload within 7 s.

**Cost.** Calls wait for their timeout before they move, and again each time the gateway tries the direct link after 60 s. Relays carry that
traffic meanwhile.
