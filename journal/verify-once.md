# Verifying and signing on the payer's shard

Up to 0.7.0 a gateway verified and signed every packet that missed its own cache. In the default storm that was 10.7 times for each payment, and in
the fifth minute of a national storm an old copy cost as much as a new payment. A [shared cache](verdict-cache.md) had lost to its extra hop. The
payer's shard sees every copy anyway, so it can deduplicate without one. The price is that cryptography moves onto Raft leaders.

## Options

1. **Cryptography on the gateways** (0.7.0, d6926b7).
2. **On the leader, behind a table of decisions** (chosen).
3. **Only copies skip it:** the gateway asks the shard first, and verifies and signs what is new. Not built. It was the fallback if 1 won at the peak. It
   adds a dispatch and a round trip to each new payment, an estimated 75 ms, where 2 adds 14, and leaves the signing keys on the gateways.

## Measurements

A dedicated 32-core AMD EPYC machine, 3 nodes and 3 gateways, 125,000 uploads/s for 30 s. 0.7.0 alternated with a prototype that had this change and the
expiry margin, **one run each**, so differences of a few percent mean nothing. Every run passed every check. CPU is in us for each upload.

| Workload | Design | Gateways + nodes | Total | p50 / p99, ms | Verifications | Signatures |
|---|---|--:|--:|--:|--:|--:|
| `national-peak`, 2.85 million new payments | Gateways | 71.1 + 25.3 | 96.4 | 120 / 455 | 3.3 million | 3.3 million |
| | Leader | 38.0 + 58.0 | 96.0 | 134 / 521 | 2.84 million | 2.84 million |
| The same, one node killed for 25 s | Gateways | 70.9 + 19.2 | 90.1 | 119 / 468 | | |
| | Leader | 36.2 + 51.8 | 88.0 | 132 / 519 | | |
| `national-late`, 114,000 new payments | Gateways | 62.1 + 39.6 | 101.7 | 140 / 540 | 2.9 million | 2.9 million |
| | Leader | 32.1 + 12.1 | 44.2 | 94 / 368 | 112,000 | 112,000 |

The peak is a draw in CPU, and the gateways win 14 ms of its median: the leader verifies a whole dispatch period's burst after it arrives, whereas a gateway
verified most of it while waiting. A shorter period should return that. The late storm costs 43%, and six of seven uploads overall are such copies. So the leader wins.

The fears did not come true. No run had an election without a fault. The nodes' longest collection pause was 30 ms against 27, with half as many more of them. The worst
second after the kill had a p99 of 623 ms against 559. Dropping `PerMethodTrapLimit=0` from the nodes doubled their compiler's time, from 1.0 to 1.9 us, together with the new code.

### Three-run comparison

0.7.0 (d6926b7) alternated with ffa1e761, a development build of 0.8.0. **That commit includes other changes,** among them the expiry margin, cheaper top-ups and the new
load generator, and each commit ran its own generator. So the ratios compare the two builds, and do not isolate this design. A dedicated 32-core AMD EPYC machine with AVX2 and
JDK 17 ran the servers and the generator. Each run was the peak and then the late storm, each on a new cluster, with no warm-up run:

    bin/offpay bench --gateways 3 --workload workloads/national-peak.json --report peak.json
    bin/offpay bench --gateways 3 --workload workloads/national-late.json --report late.json

All twelve results are listed, and each passed every check without an exemption. CPU is in us for each of the 3.75 million uploads, and latency is the uploads', in ms.

| `national-peak` | Gateways | Nodes | Total | p50 | p99 | Max |
|---|--:|--:|--:|--:|--:|--:|
| 0.7.0, run 1 | 72.4 | 24.9 | 97.3 | 124 | 467 | 3,301 |
| ffa1e761, run 1 | 39.4 | 55.7 | 95.1 | 141 | 542 | 3,521 |
| 0.7.0, run 2 | 67.5 | 19.8 | 87.3 | 113 | 441 | 3,326 |
| ffa1e761, run 2 | 35.2 | 50.7 | 85.9 | 124 | 494 | 3,594 |
| 0.7.0, run 3 | 62.3 | 17.7 | 80.0 | 110 | 429 | 3,275 |
| ffa1e761, run 3 | 34.9 | 49.8 | 84.7 | 124 | 484 | 3,768 |
| 0.7.0, median | 67.5 | 19.8 | 87.3 | 113 | 441 | 3,301 |
| ffa1e761, median | 35.2 | 50.7 | 85.9 | 124 | 494 | 3,594 |
| **Ratio of the medians** | 0.52 | 2.57 | **0.98** | 1.10 | 1.12 | 1.09 |

| `national-late` | Gateways | Nodes | Total | p50 | p99 | Max |
|---|--:|--:|--:|--:|--:|--:|
| 0.7.0, run 1 | 57.3 | 35.8 | 93.2 | 132 | 517 | 3,609 |
| ffa1e761, run 1 | 30.3 | 10.3 | 40.6 | 91 | 357 | 6,009 |
| 0.7.0, run 2 | 62.2 | 39.3 | 101.5 | 139 | 543 | 3,770 |
| ffa1e761, run 2 | 32.4 | 10.7 | 43.1 | 91 | 360 | 2,980 |
| 0.7.0, run 3 | 59.3 | 38.2 | 97.5 | 136 | 524 | 3,899 |
| ffa1e761, run 3 | 32.7 | 11.2 | 43.9 | 92 | 370 | 3,107 |
| 0.7.0, median | 59.3 | 38.2 | 97.5 | 136 | 524 | 3,770 |
| ffa1e761, median | 32.4 | 10.7 | 43.1 | 91 | 360 | 3,107 |
| **Ratio of the medians** | 0.55 | 0.28 | **0.44** | 0.67 | 0.69 | 0.82 |

- **The peak's CPU has not measurably changed, and its latency is worse.** The CPU median lies within 0.7.0's range, and the pairs' ratios are 0.98, 0.98 and 1.06. The p50, p99 and
  maximum are higher in every pair.
- **The late storm takes 44% of the CPU,** and its p50 and p99 are a third lower, all far outside 0.7.0's range. Its maximum shows no clear gain: the slowest upload of all, 6.0 s,
  was on the new build, and was not traced.
- ffa1e761 made at most 1.004 verifications and 1.006 signatures for each new payment, in both workloads.
- The host withheld 91 and 88 CPU seconds from the first pair, set-up included, and 3 to 10 from each other run. That pair has the highest figures for CPU, p50 and p99 at the peak.

### Hard cases

The same kind of machine, one run each, with 059b43df, which also has cheaper top-ups and the new load generator. Every run passed every check.
The host withheld CPU in the rows marked *, about 5 to 12% of the machine over the whole run, so their CPU is high.

| Workload | Design | Gateways + nodes | p50 / p99, ms | Worst second's p99, ms |
|---|---|--:|--:|--:|
| `national-late`, one node killed for 25 s | Gateways * | 66.1 + 39.7 | 173 / 3,015 | 4,820; over 1 s for 9 s |
| | Leader * | 39.7 + 16.3 | 136 / 515 | 622 |
| `national-late` with 10 million settled payments, a leader wiped | Leader | 34.0 + 39.5 | 109 / 447 | 503 |
| The peak at 60,000/s for 10 s, 30% of the payments forged | Gateways * | 159.7 + 27.5 | 151 / 496 | 551 |
| | Leader | 71.9 + 124.6 | 188 / 655 | 775 |
| The default storm for 15 s, 12 nodes and 30 gateways, 55,000 wallets | Leader | 68.4 + 71.1 | 86 / 144 | 175 |

- The default storm had 1.01 verifications and 1.04 signatures for each payment, invalid ones included. A third of its CPU was the compilers of 42 new processes.
- A new leader signs the old copies that it gets: 670,000 after the kill, which took 3 us an upload and does not show in the p99.
- **Forgeries cost 5% more CPU than before,** at least, and 37 ms more at the median, because each now travels to its shard. They caused no election. Junk aimed at
  a single shard was not measured, because the load generator cannot aim it; `VerdictServiceTest` checks only its order and refusal.
- Filling the table from disk makes two reads for each record. It took 4.6 us an upload while the wiped node returned. Reading ranges of the archive would remove most of them.

A rolling upgrade from 0.7.0 (3 nodes, 2 gateways, then `keys share`) passed every check of 0.7.0's load generator at 1,000 uploads/s, with copies that spanned the
upgrade, and a full audit. Its slowest upload took 1.0 s on a busy machine.

### Where the time goes

Thread CPU in us for each upload, in the single runs of the prototype. The limit is 24 us at the peak, and about 8 late, both calculated. Opening the packets without tickets is 3.5 of each.

| Threads | Peak, gateways | Peak, leader | Late, gateways | Late, leader |
|---|--:|--:|--:|--:|
| Gateway: HTTPS and datagrams | 23.7 | 23.5 | 23.0 | 20.8 |
| Gateway: cryptography of packets | 39.1 | 6.4 | 31.8 | 5.0 |
| Gateway: top-ups, requests' signatures, calls to nodes | 4.7 | 5.3 | 4.4 | 4.3 |
| Node: cryptography | | 28.9 | | 1.6 |
| Node: archive lookups, or filling the table | 0.9 | 2.2 | 27.5 | under 0.2 |
| Node: calls, with the table's lookups | 2.2 | 3.7 | 2.0 | 2.4 |
| Node: apply | 9.2 | 9.2 | 4.4 | 3.7 |
| The rest: storage, Raft, compilers, collection | 16.6 | 16.8 | 8.6 | 6.2 |

The stages' p50 / p99 at the peak, as histogram bounds in ms: waiting to be opened 15 / 65, opening 5 / 15, **dispatch 65 / 65**, shard call 65 / 100. Within the
call: verification 15 / 30, entry queue 10 / 30, commit 5 / 20, apply 2 / 30, signing 10 / 20. In 0.7.0 the call took 30 / 100.

The targets, a quarter of the CPU late and 55% at the peak, are not met. What is left of a late upload is the phone: its connection and datagrams take 21 us of the 44,
and its top-up roughly 7. At the peak a new payment's cryptography takes 38 us on a busy machine, against a roofline of 25 to 27 on the idle one.

## Decisions within the design

- **The gateway accepts a node's signature only under the key that its own ring prescribes,** and otherwise signs the decision itself. So rotation and
  revocation need not wait for nodes, and a node without keys is only slower. That is also the upgrade: a cluster of 0.7.0 verifies on its nodes at once,
  with the bank id from the call, and signs there after `offpay keys share`. Handing the keys from gateways to nodes automatically was rejected, because a
  restarted node would then depend on a gateway that is to lose them.
- **The answer is a decision and a signature** (74 bytes), not the verdict (109). The gateway has the payment id.
- **The table follows the archive, and has no hook in `apply`.** One loop reads the archive's end, from disk after a start and from its ring later. The apply
  thread, which is the node's largest serial cost, does no hashing. The leader also stores what it signs, so its copies never wait for that loop.
- **A hit is final only if a live allowance has that serial marked as used.** Otherwise it spares the verification, and the ledger still decides. So a retired
  payment gets `retired`, and no stale entry can give a receipt for a payment that has not settled.
- **Junk is verified too.** Rejecting a payment without an allowance before its signature would change the subject of a `forged` verdict from the packet's
  digest to the payment id. It has its own queue instead, with a quarter of the threads.
- **That queue refuses instead of waiting.** Strict priority was the first plan, but a call waits for all of its payments, so starved junk would hold valid
  answers and their credit. The refusal is not `DEFERRED`, which lets a gateway drop a spooled packet: a new leader that is still applying its log can take a valid
  payment for junk.
- **Signing runs after the commit,** because the verdict contains the decision's time.
- **A node without warm-up compiles the batch verifier only after 20,000 signatures.** Otherwise every demo and system test would pay 5 s of CPU for each node.
- Wallets' requests no longer share the packets' batches, and cost a gateway 0.4 us more for each upload.

## What the next steps need

**Public gateways without signing keys.** Three things still use a gateway's key on this path, and each needs a second, rare call that carries the sealed packet, so
that the node derives the rejection with `PacketVerifier.verifyPacket`: `tampered`, `forged` for an invalid signature, and `unknown_payee`. Where it now signs for
a node with an older ring, the gateway must repeat the call. The node must check the payee's address itself (0.35 us), refuse calls until it has keys, and ignore a
signing key id below its active one. Service 2, which takes verified payments, must then be refused. The settlement benchmark uses it too.

**One intake.** A call's answers are `DEFERRED`, refused or final for each payment, and need no sender state. The gateway's own cache now saves only the opening and
the transfer, an estimated 10 us of 44.

Followers answer nothing. With three nodes, and one of them down, the leaders were not the limit.
