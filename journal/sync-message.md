# One round trip for a phone

## Problem

`OffpayPhone.synchronize()` of 0.5.0 opened TCP and TLS and then made seven or more requests in turn. Four were signed, and two asked every
shard. In a storm of real phones that cost 2,300 to 2,600 us of server CPU for each phone, and 0.6 s on a perfect link. The benchmark had hidden
it, because its phone sent two uploads and perhaps a read.

## Decisions

**Who compares versions.** The first plan put the phone's versions in the signed section of every request. Three packets, a wallet id, a key and a
signature leave 23 of a datagram's 1,200 bytes, so the section would have needed a datagram of its own. Instead every response has the bank's
versions, and the phone compares. Only a request over HTTPS, which can return updates, has the phone's. A buyer with 15 packets sends 5 datagrams.

**When a buyer needs her statement.** Her home shard must know, but a refund is recorded on the seller's shard and arrives as a netted credit.

| Signal | Fault |
|---|---|
| The balance | A load or a deposit changes it, so every buyer who loads at home would need HTTPS at the festival. A refund and a withdrawal of one amount cancel. |
| Balance, deposits and ceilings combined | A release cancels a full refund, and a till's refund cancels one that the owner receives. |
| The wallet's last archive position | An index read for each synchronization, and it misses other shards' records. |
| A count of credits | A merging load pays the wallet itself, so it would count. |
| **A sum of transfers in the account row** | Chosen. Applying a credit rewrites that row anyway. An unload subtracts what it will add. |

Two existing tests then failed: a buyer synchronized just after a refund, while its credit was still in the outbox. That was the accepted price of
asking one shard, but it is cheap to remove. A refund now flushes its outbox before it is answered, for at most 2 s.

A seller could skip her statement too, by comparing her receipts with the sum over all shards. But her receipts arrive beside that read, and at a
stall with one price an unscanned payment would hide behind a sale that the read missed. Not built: sellers always read the statement.

A receipt alone does not put a payment on the statement, which a later revocation relies on. So the release of an allowance makes one read due.

**Token keys derive from the sealing key,** as tickets do. A new kind of key would have made the ring unreadable for 0.5.0 during an upgrade, and
left datagrams off until an operator brought `offline/`. Sealing keys also have signed revocations, which reach a phone through relays.

**A token is deleted before its use,** but only once the socket has a route, so that a phone without a network keeps its tokens. Reusing the last
token would have kept a phone on datagrams through any number of failed attempts, and linked them. It holds 16 instead.

**No fallback to gateways of 0.5.0.** Phones are upgraded last. That also removed the wallet's branches for 0.4.0.

**Batch sizes.** 0.5.0 began with 16 items and doubled, for links that cut long requests: a statement of 2,000 entries took 11 requests. Starting
at 256 and dividing by four within the same call takes 3, and still passes the test whose link cuts after 50 kB.

**A silent gateway.** A shorter timeout would fail slow links. A second attempt beside the first does not, if it waits for progress rather than for
completion, and gives a long body the time of a 4 kB/s link.

**The prototype lost 14 to 17% of its datagrams** when it slept 3 ms. The likely cause is `net.core.rmem_max`, whose default holds about 180
datagrams. A gateway therefore opens up to ten sockets on the port when it gets less than 4 MiB.

## Review of the format

A model-based reviewer who had not written the draft found no fault in replay, reflection, amplification or key separation, and these:

| Finding | Change |
|---|---|
| An answer under a stolen key could hand out tokens of the next key, whose secrets the thief would read | Tokens only under the datagram's own key, enforced on both sides |
| That thief could hide a revocation for ever | HTTPS at least every 30 days |
| A response with a restore epoch could carry a statement page from the lost ledger's cursor | No page with new keys, and the phone checks its position |
| Paging could stop after one page when only the allowances differed | The version is -1 until the last page |
| A balance in one datagram could overtake packets in another | A balance only in a lone datagram |
| A slow shard would start a TLS handshake on every phone | An answer within 0.8 s, a repeat to the same gateway, and a window that halves |

Not adopted: confirming over HTTPS before a phone stops spending. A restored phone that went on paying would get its owner blocked for fraud,
which is worse than what a key thief gains.

The crash test found one more: the allowance list now arrives before a lost load is repeated, and stored that load as another phone's.

## Result

A program outside the repository drove instances of the phone library against 3 nodes and 4 gateways on a dedicated 32-core AMD EPYC machine with AVX2 only:
three storms of 1,200 phones a second, the first of them cold. A buyer had 2 payments, 5% were sellers, and each phone carried 13 relayed packets.
9,000 phones, releases alternating, no retries:

| Run | Gateways + nodes, us per phone: storm 2 | Storm 3 | Storm 3: buyer p50/p99 ms | Seller p50/p99 ms |
|---|--:|--:|--:|--:|
| 0.5.0 1 | 2,007 + 977 | 1,887 + 1,070 | 887/1,395 | 1,271/1,966 |
| 0.6.0 1 | 831 + 433 | 767 + 337 | 81/142 | 211/285 |
| 0.5.0 2 | 1,926 + 933 | 1,851 + 963 | 875/1,472 | 1,304/2,132 |
| 0.6.0 2 | 794 + 340 | 708 + 303 | 81/142 | 218/293 |
| 0.5.0 3 | 2,153 + 1,025 | 1,955 + 967 | 926/1,532 | 1,363/2,174 |
| 0.6.0 3 | 726 + 310 | 705 + 316 | 81/143 | 207/284 |

The CPU ratios of storm 3 are 2.68, 2.78 and 2.86; of storm 2, 2.36, 2.52 and 3.07. By thread, the gateways of 0.6.0 spent 264 to 289 us on crypto,
191 to 209 on datagrams, 80 to 88 on RPC, 77 to 85 on HTTP, and 24 to 25 on request verification.

The last tuning raised the dispatch period from 60 to 90 ms and the datagram poll from 4 to 10 ms. Before it, with 12,000 phones, storm 3 cost 786 + 381, 772 + 341 and
818 + 385 us, against 1,895 + 1,044, 1,789 + 906 and 1,775 + 900 for 0.5.0 (buyer p50 852 to 924 ms). Buyers had a p50 of 58 to 59 ms and a p99 of 134 to 137,
sellers 176 to 189 and 276 to 294. By thread: crypto 280, datagrams 230, gateway RPC 100, HTTP 77, request verification 35, JIT 43 and 45.
So the median cost fell by 13% and a buyer's p50 rose by 22 ms, though the phone count and the machine also differ.

## Copies and wake-ups

A profile of `phones-datagram.json` on four gateways showed each payment verified and signed on 3.1 of them, in 34% of the servers' CPU. Most of the rest followed the number
of thread wake-ups, at 100 to 200 us each on virtual machines.

| Option for copies | Verdict |
|---|---|
| Ask the shard before verifying | A second dispatch for every new payment, and a packet with a bad signature would get its payment's receipt. Not built. |
| Gateways push verdicts to each other | Half of the benchmark's copies arrive within 5 ms, before any verdict exists: 2.4 verifications instead of 3.1, by calculation. Not built. |
| Each packet to one gateway of all | With 30 gateways, a datagram and a DNS lookup for nearly every packet. Not built. |
| **Each packet to one of four groups** | Chosen. By calculation, 15 packets take 6.4 datagrams instead of 5, and 22 copies reach 6.9 of 30 gateways instead of 15.5. An observer learns two bits of each payment id. |

Groups by `index mod 4` would have given seven gateways the capacity of four. The formula in sync.md gives equal shares for any number.

CPU in ms a second on a shared 32-core machine limited to AVX2, one run each, so differences under 15% are noise:

| Change | Workload | Effect |
|---|---|---|
| Routing | `phones-datagram.json` | Crypto 1,391 to 790, datagram threads 662 to 819; 367 to 329 us per payment |
| Routing | Storm | **Worse:** 1,342 to 1,706 us per phone. So few packets reached a shard that the dispatch period fell from 90 ms. |
| A period that grows with the cube of the payment rate | Storm | Little help, because new payments are rare late in a storm. Not kept. |
| Cached copies count as load | Storm | Fixes that; see below. A unit test then showed that the period still stopped at 60 ms. |
| HTTP loops coalesce polls sooner | `phones-datagram.json` | 1,461 to 384 wake-ups a second, and 627 to 387 |
| The scans of one barrier run in a row | Storm | Scan threads 84 to 31 |
| Requests fill small batches, and polls align with the batch | Storm | Request verification 61 to 26 |

Storm 3 on a dedicated machine, in us per phone, three runs each. The first three rows alternated on one machine, and the last two on another.

| Build | Gateways + nodes | p50 ms |
|---|--:|--:|
| Before | 732 + 317, 730 + 326, 671 + 274 | 82 to 85 |
| Routing, copies as load, HTTP coalescing | 640 + 334, 675 + 326, 633 + 314 | 76 to 78 |
| And a datagram poll of 25 ms instead of 10 | 550 + 284, 565 + 301, 641 + 338 | 91 to 95 |
| Two aligned polls a period, and the other changes | 586 + 248, 528 + 232, 613 + 280 | 117 to 119 |
| 0.5.0 | 1,806 + 972, 1,836 + 978, 2,068 + 1,097 | 860 to 959 |

In those last runs `phones-datagram.json` (30 s, 55,000 wallets) cost 225, 226 and 235 us per payment, against 320, 323 and 401 for `phones.json` on 0.5.0: 70%, where
the goal was 50%. By thread: crypto 68, datagrams 48, HTTP 30, the ledger 16, compilers 18. The tenth of the uploads that stays on HTTPS is not routed, and causes about a
quarter of the verifications. On loopback, about half of the datagram threads' time in a storm is `sendmmsg`, mostly to wake the receiving client. Sorting answers by
destination would save that for the generator, whose phones share sockets, and for no real phone, so it was not built.

A changed deny list of up to 100 entries costs every buyer one HTTPS request, as the crowd's run showed. A lower probability was rejected: where one courier
serves a village, it would never carry the list. The next idea is to put a short list in the datagram's answer.

## A poor link

Release 0.6.0 ran on test VMs: three nodes and two gateways with two cores each, and 1,500 phones of the shipped library on one
eight-core client in another site. The phones enrolled and synchronized one warm-up round on a good link. The link then had a round trip
of 300 ms, 5% loss each way and an MTU of 1,500. In each round every buyer had two new payments, every phone carried 13 packets of others,
and 100 phones a second reconnected, each with a new client. One phone in 20 was a seller, so a seller's p99 is the slowest of 75.
A buyer has her receipts when her wallet has no pending payment, polled every 5 ms. Bytes are IP bytes at the client's interface,
with retransmissions, averaged over buyers and sellers. Speeds vary between test VMs; these are three rounds of one run.

| Round | Buyer's receipts, p50 / p99 | Buyer finished, p50 / p99 | Seller finished, p50 / p99 | Bytes per phone, sent / received |
|---|--:|--:|--:|--:|
| Target | 0.5 s / none | 1.2 s / 3.5 s | none | none |
| 1 | 0.31 / 0.96 s | 0.34 / 2.11 s | 2.17 / 4.81 s | 6,909 / 4,217 |
| 2 | 0.32 / 0.99 s | 0.35 / 2.05 s | 2.02 / 4.33 s | 6,864 / 4,214 |
| 3 | 0.32 / 1.97 s | 0.34 / 2.10 s | 2.45 / 5.72 s | 6,974 / 4,382 |
| Warm-up, good link | 0.015 / 0.095 s | 0.018 / 0.10 s | 0.066 / 0.26 s | 6,104 / 3,998 |

All three targets were met in every round. No synchronization failed, no payment stayed pending, and every seller's balance was correct.

We repeated it after routing by payment id, with four gateways. A buyer's two payments now usually travel in two datagrams, which lengthens their p99.

| Round | Buyer's receipts | Buyer finished | Seller finished | Bytes |
|---|--:|--:|--:|--:|
| 1 | 0.33 / 2.02 s | 0.38 / 2.18 s | 1.98 / 4.00 s | 6,946 / 4,267 |
| 2 | 0.33 / 2.04 s | 0.38 / 2.14 s | 2.20 / 3.78 s | 6,972 / 4,300 |
| 3 | 0.33 / 2.03 s | 0.38 / 2.20 s | 2.15 / 4.65 s | 6,969 / 4,294 |

## UDP blocked

One pair on a 32-core test VM with AVX-512, with 6,000 phones and a routing rule that failed every UDP send at once. In storm 3 a phone cost 1,783 + 465 us,
against 2,525 + 1,393 for 0.5.0: 57% (storm 2: 62%). All phones waited 143 ms at p50 and 269 at p99, against 655 and 1,109.

With UDP dropped silently, on a dedicated machine and after the changes for copies and wake-ups, a phone cost 1,291, 1,226 and 1,234 us, against 2,938, 2,923 and 2,799.
So **the single message alone gains a factor of 2.4, and the datagrams a further 1.5.** A buyer then waits out the 1 s timer: 1.15 s at p50 and 1.23 s at p99,
against 0.92 and 1.5 to 1.8 s. A phone remembers a blocked port for 5 minutes, but each of the storm's phones starts anew.
