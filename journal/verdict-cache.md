# Copies: a local cache against a shared one

The default workload sends a packet 5-40 times, to random gateways. With 30 gateways, most copies are the first that
their gateway sees, and repeat the cryptography.

## Options

1. **Local cache only** (27bbc9a). Simple, with the lowest latency.
2. **A shared cache on the nodes.** Not built: half the copies arrive within 5 ms, before any verdict exists, so about ten
   gateways would all miss. By that count 44% of uploads would still be verified, against 68%.
3. **A shared cache with claims** (9834efc). The first lookup claims the digest and the others poll. Polls share the paced
   socket writes; holding the answer on the node would add an unpaced message for each verdict.
4. **Forwarding to the digest's gateway.** Not built: it needs 30 x 30 more links.

A dedicated 32-core machine, 12 nodes, 30 gateways, 50,000 wallets, 60,000 uploads/s for 20 s, commit 263d0e2, one run each.
All passed every check. CPU is in microseconds per upload.

| | Crypto threads | Gateways | Nodes | Total | p50 | p99 of a steady second | p99 of the run |
|---|---|---|---|---|---|---|---|
| All first copies | 177 | 255 | 105 | 360 | 61 ms | 90 ms | 891 ms |
| Default, local cache only | 104 | 192 | 110 | 302 | 35 ms | 55 ms | 242 ms |
| Default, claims | 19 | 95 | 73 | 168 | 92 ms | 135 ms | 1,476 ms |

Claims were chosen: 0.47 of the CPU of first copies, against 0.84. We expected the nodes to pay for the cache, but they
gain too, because a copy no longer reaches the archive. The price is up to three more paced writes of latency.

## The first seconds

The p99 of those runs comes from their first two seconds. Three causes were suspected and changed together (7878932): the tables
were allocated on first use, on I/O threads; the node's cache code was not warmed up; and polls had no delay until the pacer had
seen the load. The table above predates that change. After it, one smaller run (3 nodes, 6 gateways, 40,000 uploads/s, a shared
32-core machine) had a p99 of 114 ms in its first second and 122 ms overall.

## Details

- With no copies, a lookup is pure cost. All gateways always look up the same 1/64 of the digests, and share the rest only
  while that sample hits 10%. An estimate from all lookups would have a stable state in which nobody shares.
- Bug (c65dae7): near that threshold a gateway claimed a packet, stopped sharing and never stored the verdict, so others
  waited 500 ms. A run with 1-3 copies showed it. A claim now always leads to a store.
- Only a quarter of the nodes, and at least three, hold the cache, so that a poll writes to 3 sockets instead of 12.
  Its gain was not measured by itself.

## The table

Entries live long enough to be copied by every young collection. Two million digests, misses and stores with a capacity
of a million, process CPU, three alternating runs on a shared 32-core machine:

| | us per packet | GC pauses, ms |
|---|---|---|
| Caffeine (27bbc9a, removed in a36c060) | 5.1 / 4.9 / 5.0 | 762 / 814 / 822 |
| Set-associative table outside the heap | 1.4 / 1.2 / 1.4 | 63 / 89 / 90 |

## Removed in 0.6.0

Tickets and batch verification cut the cost of deciding a copy again from 108 us to about 35, while a lookup stayed as dear. The bar was a fifth of
the region's CPU in a storm. One run each on 12 cores of a shared 32-core machine: 3 nodes, 4 gateways, 40,000 uploads/s for 20 s, 5 to 10
copies (6.8 within the run), 1,500 reads/s.

| | Gateways, CPU s | Nodes | Total | p50, ms | p99, ms |
|---|--:|--:|--:|--:|--:|
| 0.5.0 | 37.5 | 35.7 | 73.2 | 110 | 318 |
| Without the shared cache | 43.4 | 30.8 | 74.2 | 78 | 152 |

It saved 1%. The case of 30 gateways is calculated. A payment reaches 3.4 of 4 gateways, or 6.2 of 30. Here the cache avoided 283,000 decisions, about
10 s at 35 us, so its 401,000 lookups cost about 9 s. At 30 gateways it would avoid 613,000 (21 s) for 730,000 lookups (16 s): 5 s of more than 90, or 6%.
The one measured run with 30 gateways had shown 2% ([flow-control.md](flow-control.md)).

A node still answers a 0.5.0 gateway's lookups, with misses. Dropping the service was rejected by reading: after an error that gateway keeps up to 16,384
verdicts for each node, and resends all 2 MB every 350 ms.
