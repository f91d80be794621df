# The load generator

The generator must schedule an exact number of copies in every second, never wait for the servers, and add nothing of its own
to the latency. Figures are single runs; "shared" is a 32-core machine with a load average of 35 to 80.

## The schedule

A payment's later copies must fall within 5 ms or 10 s of the first, and each second must still hold exactly its quota.

| Option | Why not |
|---|---|
| Start payments at the upload rate divided by the mean copy count | The first 10 s lack the tails of earlier payments, so the run starts at about half its rate. |
| Evenly spaced slots; a copy takes the next free one | At 100 uploads/s no slot lies within 5 ms. |
| **A quota for each second. Copies reserve it at their exact times, and new payments fill the rest.** | Chosen. A property test checks the quota for random rates, copy counts and replay shares. |

The first two were rejected on paper. Planning 90 million uploads takes 20 s and 730 MB (shared). Under the default workload
only 4.8% of the uploads are first copies, so `first-copies.json` is the one that stresses the cryptography.

## A connection storm of our own making

The first version (`ee70e20`) opened a connection for every request that found none idle, and tied the request to it. The first
default run passed every check with a p99 of 4.5 s. Its timeline fell from 5.1 s in second 0 to 37 ms in second 7, with no retries
and a generator lag of at most 112 ms. Our reading: cold handshakes were slow, so each request behind them opened another
connection, which slowed the handshakes further.

| Change | p99 of second 0 at 60,000 uploads/s | Conditions |
|---|--:|---|
| None | 5,108 ms | shared, 6 million wallets |
| `846997b`: two handshakes at a time for each pool; a waiting request takes whichever connection is free first; 2,000 key fetches before the clock | 560 and 286 ms | shared, 60,000 wallets |

The conditions differ and the three parts were not timed apart, so this shows a direction, not a gain for each. The baseline had
the storm too: its first seconds on a dedicated machine were slow from 200,000 uploads/s (journal/baseline.md). **A comparison with
the tag `baseline` therefore includes a better generator, not only better servers.**

`45f5948` then opened connections for 100 ms of requests and compiled the upload code on synthetic responses. Warming up with real
packets would have been simpler, but would have warmed the servers too.

## Short connections

A profile showed certificate path validation in 204 of 569 Java samples of the I/O threads. Validating each certificate once,
with reference-counted engines and X25519 only, took a connection from 1.5 ms of generator CPU to between 1.1 and 1.3 ms (shared).
Session resumption would save more, and stays off: different phones share no session.

A wrong guess: latencies of 3 s at only 3,000 connections/s looked like SYN retransmissions. The next run of the same code had a p99 of
199 ms and no retransmission or listen overflow, and the dedicated machine never showed it, so we blame the shared machine's load.

## What it costs

On a dedicated 32-core machine with the cluster beside it, at `00cba83`, with 100,000 payers:

| Load | Generator cores | Generator lag, p99 and max | Upload p99 |
|---|--:|--:|--:|
| 60,000 first copies/s, with three faults | 0.8 | 2.9 and 9 ms | 818 ms |
| 300,000 uploads/s | 2.1 | 3.4 and 12 ms | 215 ms |
| 60,000 requests/s of one packet | 5.1 | 1.5 and 12 ms | 181 ms |
| 10,000 connections/s | 6.9 | 1.4 and 17 ms | 100 ms |
| 10,000 reads/s and 3,000 allowances/s beside the default | 3.6 | 2.8 and 19 ms | 204 ms |

90 million uploads (225 s at 400,000/s, 90% replays) ran and were checked in a 3 GiB heap (shared, load average about 120).

At 0.65 ms a connection, one generator's 16 I/O threads cannot exceed about 24,000 connections/s. More needs several generators.

## The rate search on a real cluster

Its first run had 3 nodes and a gateway with two crypto threads, on 8 CPUs that other work shared. It needed no fix and took six
trials and 210 s. Its first trial, at 8,000 uploads/s, had a p99 of 5.5 s, and its last, at 7,768, had 146 ms. The first was probably
disturbed, and it bounded the result. Repeating failed trials would report the better of two runs, so the search stays conservative.

## Sync messages and datagrams

One run each on a shared 32-core machine, with 60,000 wallets and the same servers. CPU is in microseconds for each new payment.

| Load | Gateways | Nodes | Generator cores | Upload p99 |
|---|--:|--:|--:|--:|
| `phones` at 60,000 uploads/s, `/v1/packets` and JSON reads | 269 | 94 | 4.5 | 149 ms |
| The same with `/v1/sync` | 265 | 77 | 4.3 | 141 ms |
| `phones-datagram`, beside a build and another run | 207 | 79 | 3.1 | 141 ms |
| 100,000 first copies/s, `/v1/packets` | 44 | 18 | 1.3 | 127 ms |
| The same with `/v1/sync` | 44 | 15 | 1.3 | 127 ms |

Gateway faults found two errors in the shipped client. Beside a paused gateway, one lost datagram cost 3 to 7 s, because its repeat went
back to that gateway. The cure, staying with a gateway that has answered, then kept reads on a partitioned one, which answers
`unavailable`: their p99 was 7.4 s. That answer now selects the next gateway.
