# Relays carry random packets (open)

`relay_flood`. Found by an independent model, reading the manual and journal of 0.6.0.

**Symptom.** A flooder with changing identities costs radio bytes, and takes half of a relay's store at once. If it stays in range of a relay without coverage, it
takes the rest over 3 days. No payment is lost: nothing is evicted, a wallet's own packets have no quota, and a refused packet stays with its sender.

**Attempt: proof of work.** The payer chooses a ticket packet's nonce, so it can search for a packet whose digest starts with 12 zero bits, without a new format.
A prototype put that filter in front of a real relay with the default limits, and ran the search on one core of a busy server:

| Party | CPU time |
|---|--:|
| An honest payer with WebCrypto, as in the web wallet, mean of 20 payments | 0.42 s a payment (3.1 s elapsed at worst) |
| A flooder in Java, for the 10,000 packets that the relay then stored | 18 s, once for all relays |

More bits raise both figures alike. The filter also refused the valid packet of the test vectors, as it would 4,095 of 4,096 from phones of 0.6.0. It was dropped.

**Proof that no filter exists.** A relay must carry the packets of released wallets. Their header is public and can be copied, except for `payment_id`, a hash of
a body with a random nonce. The rest is a key share or a pseudorandom ticket id, a nonce and AES-GCM output under a key that only the bank and the two parties have. Anyone can
produce a key share, so a test that tells such a packet from a copied header with a random id and ciphertext breaks SHA-256 or AES. A relay thus accepts both or neither.

A new format with a credential from the bank would not end it either. P8 requires that a relay cannot link a wallet's packets, so 10,000 credentials of one wallet look like those of
10,000 wallets. A wallet gets 4,096 serials with each allowance, and the relay still cannot check what a credential's packet holds. The bank could only name the flooder afterwards.

**What is fixed.** All that a relay can decide without opening a packet:

| Bound | Test |
|---|---|
| One identity stores 1,000 packets, and many cannot evict any or keep later peers out | `MisbehavingPeerTest.flood_*` |
| Not even [old packets](relay_drops_packets_after_clock_reset.md) are evicted, in either wallet | `RoutingTest`, `relay.test.js` |
| A peer's copy budget is capped, so by default a relay passes a packet to one other phone, apart from those that are online | `RelayState.addPeerPacket` |
| One upload clears the packets, and their rejections are not gossiped and evict no carried receipt | `MisbehavingPeerTest.flood_ofValidRejections_*` |

The web wallet has no peer identities and no radio. It takes only what its user scans or pastes, up to 1,024 packets, and its next synchronization clears them.

**Test.** The expected failure `relay_flood` in `tools/known-issues`.

**Cost.** None, because the attempt was dropped.
