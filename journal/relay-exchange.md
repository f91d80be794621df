# Reconciling two relay stores, and bounding them

## The difference

Two stores of 10,000 packets that differ by 10 must synchronize in under 10 kB, and the 10 packets are 3,230 bytes.

| Option | Cost | |
|---|---|---|
| List of digests, or of 8-byte ids | 320 kB, or 80 kB (calculated) | Best when the sets have little in common. |
| Bloom filter, 1% false positives | 12 kB each way (calculated) | Grows with the store. |
| Tree of range hashes | Not built | Each level is a round trip, in a contact of seconds. |
| Rateless invertible Bloom lookup table | 3,945 B in all at MTU 185, so 715 B above the packets | Needs no estimate of the difference. |

With a copy budget, two phones usually hold nearly disjoint sets. There a sketch costs about 1.4 symbols of 12 bytes for each id
of both sides, against 8 bytes in a list. So the initiator's hello has 4 sample ids, and the responder chooses; it also falls back to
the list once the sketch would be longer. Ids are salted for each contact, so a collision postpones a transfer and no more.

Half of a packet's id is a hash of its payment id. A phone that holds only the verdict thus recognizes the packet from 8 bytes and
answers with 109, and the packet's 323 are never sent.

## The bound

The obvious rule, to evict from the peer that holds the most, fails P8 on paper: a flooder with one packet under each of many
identities makes the honest seller the largest holder. So nothing is evicted. That alone lets the flooder fill the store for three
days, so the second half is admitted through a token bucket that cannot fill it within the retention time. In the test, 100 floods
of 600 packets from 30 new identities each, against a store of 400, evicted nothing, and an honest packet 5 minutes after each flood
was admitted every time.

Rejections are free to obtain, by uploading random bytes. They are evicted before the receipts of carried packets, and those that
need no wallet are not gossiped.

Jazzer ran 3.1 million inputs against the message parser and 200,000 byte streams against both sides of a contact, with no finding.
