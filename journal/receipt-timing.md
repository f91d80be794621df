# When a receipt is issued

## Problem

A payment is debited on the payer's shard and credited on the payee's. A balance read must include every receipt issued before it,
so either the read or the receipt has to involve another shard.

| Design | A receipt waits for | A balance read asks | Code |
|---|---|---|---|
| Scatter | One commit on the payer's shard | Every shard's outbox, then the home shard | Shipped |
| Held | That commit and a transfer round: seal, apply, acknowledge. Copies wait too. | The home shard | `e6fef38`, removed in `f9f69ca` |

## Without faults

The default traffic (60,000 uploads/s, 35% of payments to one payee) for 10 s, with 20,000 payers and 2 gateways. The designs
alternated three times on one running cluster, through a switch in the measured build only. Every run passed all checks.
The shared 32-core machine had a load average of 76 to 136, so the latencies compare the designs and are not the product's.
Figures are medians, with the range of the three runs.

| Nodes | Reads/s | Design | Upload p50, ms | Upload p99, ms | Read p50, ms | Read p99, ms | Node CPU, s | Gateway CPU, s | Log entries/s, all shards |
|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 3 | 500 | scatter | 122 (87-144) | 448 (177-646) | 116 (81-131) | 496 (167-676) | 13.8 (12.3-14.5) | 16.5 | 114 |
| 3 | 500 | held | 271 (226-277) | 809 (511-1087) | 59 (46-60) | 487 (318-541) | 14.9 (11.9-15.8) | 16.5 | 118 |
| 3 | 5000 | scatter | 344 (164-1044) | 1119 (742-3033) | 332 (149-1194) | 1234 (850-3389) | 16.2 (14.9-16.2) | 26.7 | 123 |
| 3 | 5000 | held | 790 (397-948) | 1632 (1244-2400) | 348 (119-659) | 961 (820-1850) | 17.0 (14.1-17.0) | 25.8 | 114 |
| 6 | 500 | scatter | 109 (106-122) | 237 (223-323) | 97 (94-109) | 223 (221-330) | 21.8 (19.7-25.9) | 18.1 | 212 |
| 6 | 500 | held | 240 (239-275) | 550 (369-629) | 50 (47-56) | 256 (165-400) | 27.8 (27.5-28.4) | 18.3 | 249 |
| 6 | 5000 | scatter | 239 (139-552) | 1130 (651-1300) | 239 (118-569) | 1222 (760-1529) | 28.6 (26.7-30.3) | 32.0 | 257 |
| 6 | 5000 | held | 299 (271-4338) | 694 (655-5599) | 67 (59-4002) | 374 (326-5349) | 30.1 (28.5-30.7) | 30.0 | 248 |

- At 500 reads/s, holding makes the median upload 2.2 times slower and halves the median read. On 6 nodes it costs 28% more node CPU.
- At 5,000 reads/s the machine was saturated and the latency ranges overlap. On 6 nodes, held had the better medians for reads and
  for upload p99, and also the worst run of all.
- We expected cheaper reads to save node CPU at 5,000 reads/s. They did not. Scatter reads share frames and log entries, and an
  outbox is in memory, whereas the home shard's part reads three rows in both designs.
- We expected several times more log entries from holding. There were at most 17% more, because the proposer collects work for up
  to 25 ms and transfer steps share its entries. The cost appears as latency instead: four entries in series.

## With shards down

Two replicas of a shard were killed 2 s into a run of 10,000 uploads/s and 500 reads/s, and restarted at 13 s. The table counts
requests sent between 5 and 9 s (of uploads, the 24,812 for payments first sent then) that were answered before the restart. One run
each; all passed their checks after the restart. Six nodes form two replica sets, so two dead nodes stopped three shards, not one.

| Cluster | Design | Uploads answered | Uploads whose required shards were up | Strong reads answered |
|---|---|--:|--:|--:|
| 3 nodes, all shards down | both | 0% | 0% | 0% |
| 6 nodes, the hot payee's shard among those down | scatter | 50.4% | 50.4% | 0% |
| | held | 0% | 16.0% | 44.2% |
| 6 nodes, the hot payee's shard up | scatter | 51.8% | 51.8% | 0% |
| | held | 0% | 37.4% | 57.6% |

Held answered nothing because a node answers a gateway's frame as a whole, and one payee on a dead shard holds all of it.
Answering each payment separately could reach the middle column at best; that was not built.

## Decision

Scatter stays. Uploads outnumber reads by 120 to 1 in the default traffic, and have the latency target. A receipt depends on one
shard, and never on the hot payee's. The price is that any shard's outage fails every strong read. `consistency=available` then
returns a lower bound, whereas a held receipt has no such fallback.

More than 6 shards were not measured. A scatter read costs one query per shard, and holding needs continuous rounds between all
pairs of shards.
