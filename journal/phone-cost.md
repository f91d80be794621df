# The cost of a phone

After [verification moved to the shards](verify-once.md), what was left of an upload was its phone. At [full size](national-full-size.md), sellers' statements took 15 cores
while a site was lost, more than the cryptography.

All figures here are from four cores of a shared Intel VM with a load average of 40 to 90, one run each. Differences under 15% are noise. Profiles are async-profiler's, over 15 s.
The runs scale down `national-phones.json` to one gateway and three nodes: **small** has 12 shards and 137 phones/s, a tenth of them sellers; **wide** has 30 shards, 470 phones/s and
96% old copies. The base is b8f97551, and each build ran its own generator. Every run passed every check.

## Statements

Four causes multiplied each other.

1. **Each shard scanned two whole index generations in memory,** of up to 1.2 million entries. One was the payers' serials, which only the wallet's home shard can hold.
2. **Each shard read a whole page.** A hot payee's 1,000 entries took 30,000 records on 30 shards.
3. **Every shard was scanned,** also if nothing was new.
4. **Scans ran for answers that nobody got.** If all of a request's packets were refused, the gateway read the statement, and then answered 429 without it. If the section timed out, or one shard was
   down, the other shards scanned anyway. The phone then repeated the request. The full-size run had 459 million repeated uploads, so this fits its fourfold cost. It was found by reading, and not reproduced at that size.

| Change | Gain by itself |
|---|---|
| Hash chains over a generation, which readers build on demand | With a full generation, a lookup takes 2 us instead of 2,000, and a hot payee's 50 to 90 instead of 7,000. The first lookup builds the chains. |
| Serials only on the home shard, and through chains | 1,060 us to 0, or to 2 at home |
| Twice a shard's share of the page, and a second round only if the merge stops short | 30,000 records to 3,400, by calculation |
| No scan before every shard has answered a cheap query, and none for an abandoned section | `SectionTaskTest` shows it. Not timed. |
| The home shard notes who has paid | With nothing new, no scan. Otherwise the paying shards and the home shard. The benchmark's sellers do not use it, because its check needs a whole statement. |

Together, statement scans took 46% of the base's CPU in the small run and 53% in the wide one, whose generations were nearly empty. A scan of an old cursor still costs 80 to 110 us, two thirds of it a RocksDB iterator.
So 500 sellers a second on 30 shards should need about 2 cores, where 200 took 3.5.

### Where the note of paying shards is kept

| Option | Fault |
|---|---|
| For each wallet and source, the source's archive position, in the ledger | 45 million rows, and a new transfer format. Stores of 0.7.0 have none. |
| The last eight sources in the account row | A stored format and 16 bytes for each of 36 million wallets |
| Each source keeps a lossy table of its payees' last positions | Useless for a cursor that is days old, and it costs the apply thread a cache miss for each payment |
| **A cache on the home shard's leader, for the sellers that have asked** | Chosen. After a change of leader, or beyond 65,536 sellers on a shard, one statement scans every shard. |

The note is keyed by the statement's version, which only grows. So a restore, an added shard or an old store needs no special case: a version without a note scans everything. A credit in transit is in no note.
The gateway therefore first asks all shards for the wallet's credits in transit, and then the home shard, which by then has whatever has left an outbox. That first step is one entry in an array that a whole dispatch shares.

## Balance reads

The reads of a dispatch share one `ListPendingCredits` for each shard. In the wide run, the gateway's CPU in balance reads fell from 42 to 30 us a read, and the nodes' from 41 to 31. That is less than expected:
the old calls were batched already, and only their objects are gone. What is left is the call to each shard in each dispatch, about 24,000 a second at full size.

No fan-out at all would need the gateway to know that nothing is in transit. In a storm a million credits a second are, and a summary of them costs more than the question. Not built.

A debit that the home shard cannot cover used to flush every shard's outbox. It now flushes those that owe the wallet, which matters once phones top up without having read their balance.

## The top-up

It travels in the sync message as the signed call that it was, so the bank takes either form for a repetition of the other. That costs a second signature check, 1.6% of a gateway's CPU. Putting it under the section's
signature would have saved that, and made a second kind of signed write. A failure is not reported in the message: the wallet repeats the call alone, through the code that already handles every refusal.

The wallet now plans a load before it knows the bank's sequence. A restored store could reuse one, and take an old allowance for new, so a top-up's sequence is at least the time in milliseconds.

| Median, ms | Small: base | New | Wide: base | New |
|---|--:|--:|--:|--:|
| A phone | 352 | 214 | 278 | 221 |
| A top-up | 386 | 204 | 347 | 241 |
| An upload | 202 | 199 | 150 | 194 |

Verdicts now wait for the load, and a phone that needs HTTPS sends no datagrams first, so an upload alone can be slower. **The gateway's CPU did not measurably change.** The guess that a top-up had a connection of its own was wrong for these
phones: it shared that of the status. In `national-late.json` and `national-peak.json` top-ups are separate phones, so they gain nothing.

## Smaller changes

| Change | Gain by itself |
|---|---|
| 1,024 decoded profiles for each shard, instead of one | Not measured alone. With the changes above, reading profiles fell by half in the wide run, from 90 to 45 us a phone. |
| Lists and arrays of longs in the CBOR fast path | Encoding and decoding a wallet's state takes 1.1 us instead of 2.5, credits in transit 0.9 instead of 2.1, and a transfer of 40 credits 2.9 instead of 3.8 |
| TLS on 3/4 of the cores instead of half; a datagram thread for every four cores | Capacity only, and not measured. HTTPS was 48 to 65% of a gateway's CPU. |

## What stands in the way

In a fifth of `national-late.json`, the HTTPS threads took 65% of the gateway's CPU: **510 us for each connection,** which is 19 us an upload on this machine. A quarter of 0.7.0's CPU is 24 us an upload for everything.
The workload opens about 4,700 connections a second whatever the protocol is, because its readers and top-ups are phones of their own.

| Part of a connection | us |
|---|--:|
| X25519 | 145 |
| The rest of the handshake in BoringSSL, with the signature | 130 |
| Accepting, reading, writing and closing, mostly in the kernel | About 85 |
| Netty, HTTP, JSON and the packets' hashes | About 150 |

Netty's BoringSSL is built with GCC 9, and its X25519 takes twice as long as Conscrypt's 69 us. These were tried on a handshake in memory, which takes 315 to 360 us:

| Attempt | us |
|---|--:|
| Conscrypt's engine, whose Java side loses what its arithmetic gains | 356 to 371 |
| BoringSSL without its ADX code | 404 to 413 |
| P-256 for the key exchange, which would also cost Android a round trip | 317 to 321 |
| netty-tcnative 2.0.86 | The same compiler; not timed |

The rest of the profile is flat. Datagrams were 12% of the gateway, at 22 us each, a quarter of it in the kernel. Packets on a real network were not counted. Sending a phone's answers with UDP segmentation
would save about 1.5% here, and fails on some network cards; delaying the handshake's ACKs would stall a phone that uses Nagle's algorithm. Neither was built.

What could still halve the cost is fewer handshakes: a top-up in datagrams, with a key exchange of its own for forward secrecy. Its 200 tickets take six datagrams, and an answer may not be longer than its request.
