# The deny list

## Problem

A gate that had just synchronized accepted a wallet that the bank had blocked for double spending.

## Finding the allowances

| Option | Why not |
|---|---|
| Scan live allowances and their profiles for each list | Hundreds of thousands of row reads for each shard, gateway and refresh |
| An index in each replica's memory | The same scan after each restart, on a leader that has just taken over |
| A list that gateways keep in a document | A second write that can be lost, and the ledger blocks wallets without a gateway |

These were rejected by reasoning, not built. The shard keeps a replicated table that changes only with a profile, so no payment
touches it. Wallets that were frozen before entry format 3 are added by a scan of 256 profiles for each log entry. Earlier key
replacements are not: an allowance may name a separate payer key, so the ledger cannot tell afterwards which ones they affect.

## Format

Sorted 5-byte hashes. With 4 bytes, a full list of 12,000 would wrongly decline about 17 of 6 million allowances; with 5, it is 0.07.
A Bloom filter with that error rate needs 38 bits an entry, so it would save 5%.

Lists are ordered by the mean of the shards' clocks. A counter would go back after a restore, and the maximum does not advance
with a change on a shard whose clock is behind. Gateways sign equal content at different times, so phones compare a checksum too.

The first version answered 503 while a gateway had no complete list. Clients retry that, so advice would have held up a
synchronization for as long as any shard was down. It now answers "no update".

## Relays of 0.4.0

They end a contact on an unknown message type or a longer hello. They never read the responder's sample ids, so those carry the
list's time and checksum, 16 bytes a contact, and prove that the peer knows the new messages. Contacts with the 0.4.0 command
passed packets and verdicts in both roles.

A full list is 60 kB, most of an average contact, so it is sent last, and a relay keeps a list for 5 s an entry before it takes
another. Sending only the changed entries would cut the radio cost further, and is not built.

## Effect

One run each, against a real cluster:

| Crowd | Loss without | Loss with | The report's estimate | List, of all radio kB per phone |
|---|--:|--:|--:|--:|
| 2,000 phones, 3 days, 5% clones | 136,090 | 69,193 (49% less) | 53% less | 40 of 265 |
| 125,000 phones with 500 gates, 5 hours, 0.2% clones | not run | 161,025 | 11% less | 11 of 148 |

The bank learns of a clone only when both payments of a serial have arrived, and the list must then travel back. In five hours a
clone makes about three payments, so most of its damage is done by then.

## Found on the way

- A new cluster reported itself healthy up to a second before its shards wrote entry format 3. A test killed a node in that second,
  and no device could be added until the node returned. A leader now counts as caught up only once the format is in its log.
- The first large run stopped at 63%: a payer was killed just after storing a decline, and the simulator expected the reply again.
