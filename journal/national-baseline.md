# The national storm: starting point

Commit `d6926b7e` (release 0.7.0) is the baseline: later versions are timed against it. It replaces that of [baseline.md](baseline.md).

The target is a country whose mobile data returns after three days: 25,000 phones and a million uploads a second on 216 cores in three sites, with a
phone's p99 at most 2 s while one site goes silent and returns cold. `workloads/national.json` has that rate. `national-peak.json` and
`national-late.json` are an eighth of its first and fifth minutes, and `burst.json` is a backlog far above the capacity. All four run on 0.7.0 too.

## Where its time goes

One run each, on VMs with AVX-512: 24 nodes and 30 gateways of 4 cores in three sites 10 ms apart, 36 million wallets, and 12 generators of 8 cores,
whose lag had a p99 of at most 0.2 s. The VMs differ in speed, and their network runs on their own cores. The generators' reports were not merged, so
payers were checked and payees were not; a final audit passed. "National" had 480,000 payers and 48,000 payees, with reads and top-ups as separate requests.

| Run | Uploads/s | p50 / p99 / max, ms | CPU per upload, gateways + nodes, us | Limit, us | Checks |
|---|--:|--:|--:|--:|---|
| The regional storm, on 12 nodes and 6 million wallets | 60,000 | 122 / 198 / 288 | 67 + 42 | 2 | Pass |
| First copies, first load | 600,000 | 148 / 631 / 981 | 37 + 15 | 21 | Pass |
| First copies | 1,200,000 | 150 / 506 / 2,777 | 34 + 13 | 21 | Pass |
| National, half rate | 500,000 | 207 / 664 / 5,992 | 67 + 23 | 24 | Pass |
| National, full rate, 25 s | 1,000,000 | 618 / 13,152 / 41,124 | 92 + 31 | 24 | Receipts after over 30 s |
| National, with a site lost and restarted | 400,000 | 252 / 5,593 / 43,024 | 73 + 38 | 24 | Checks 1 and 7 fail |
| A backlog of 24 million first copies in 6 s | 4,000,000 | 3,865 / 16,478 / 20,824 | 57 + 15 | 21 | Pass |

p50 and p99 are the median generator's. The limit counts 15 us to open, verify and sign a new payment (the best that these VMs measured), 6 us for
its three replicas (the settlement tier at saturation), 1 us for a copy, and the phones' handshakes and requests.

| Percent of CPU time, gateways / nodes | User | Kernel and network | Steal | Waiting for disk | Idle |
|---|--:|--:|--:|--:|--:|
| The regional storm | 3 / 4 | 4 / 8 | 3 / 14 | 0 / 2 | 90 / 72 |
| First copies at 1.2 million | 30 / 12 | 12 / 12 | 12 / 13 | 0 / 4 | 47 / 59 |
| National, half rate | 24 / 9 | 18 / 11 | 11 / 13 | 0 / 3 | 47 / 65 |
| National, full rate | 47 / 15 | 28 / 14 | 9 / 11 | 0 / 4 | 16 / 57 |
| The backlog | 43 / 13 | 22 / 14 | 6 / 13 | 1 / 4 | 27 / 57 |

At half rate, cryptography takes 48% of a gateway's CPU, HTTPS 27%, calls to nodes 8%, datagrams 5% and top-ups 4%. The apply thread takes 35% of a
node's, and calls 25%. The stages' p50 / p99 in ms, as histogram bounds: verification queue 20 / 65, verification 10 / 45, dispatch period 45 / 100,
shard call 45 / 150 (of which the commit is 15 / 65), signing 5 / 30.

| Run | What it shows |
|---|---|
| Copies | The regional storm verified and signed its 86,000 payments 920,000 times. On one 32-core machine with AVX2, a storm of 96% old copies cost 88, 102 and 105 us an upload (0.6.0: 86, 89, 95), as much as new payments. |
| The backlog | It took 21.5 s, against 6 s of arrivals and a CPU limit of 2.3 s. All nodes finished at 21 s, so there is no tail. Settlement fell from 2.0 to 0.9 million a second on gateways that stayed 88% busy. They refused 34 million uploads and spooled 11 GB, and 3.9 GB remained after 120 s on an idle cluster. |
| Full rate | 25 s of arrivals took 52 s. Settlement fell from 860,000 to 480,000 a second while gateways went from 76% to 90% busy and closed 540,000 connections. Half and 90% of the nodes had finished at 32 s, and the last at 51 s, probably for refused phones that came back late; that was not traced. |
| A lost site | Each second's p99 stayed at 4 to 6 s while it was silent, with the other gateways half idle. Their timeouts suggest that phones waited on dead gateways. |
| Its return | p99 reached 20 s. One cold gateway, with half of its CPU stolen, spent a third of the rest compiling and gave almost no verdicts for 30 s. One cold node took back its shard, and its archive lookups had a p99 of up to 1 s. |
| The failed checks | Payments settled late, or only when uploaded again. Their senders had probably hung up on the lost gateways, but the benchmark could not be told of outside faults, so this was not separated from real losses. |
