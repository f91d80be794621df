# The national storm with one intake and balanced leaders

## Questions

[The first run at full size](national-full-size.md) failed through one saturated leader, an overload that fed itself, and statements. Each has been redesigned, and tried on one machine with
three to six nodes. That cannot answer:

1. Do leaders spread evenly over ten surviving nodes of uneven speed, so that the same 10,000 phones a second keep a p99 of 2 s through a site's loss and return?
2. What does the shorter dispatch period cost with 24 gateways and 30 shards on a real network, and what limits 25,000 phones a second now?

The smallest cluster that answers them is the first run's: 216 server cores and 96 for the generators.

## Method

Commit `08031a53`, one run each, with the first run's layout, workloads and fault: 15 nodes of 8 cores with 30 shards, and 24 gateways of 4, in three sites 10, 20 and 30 ms apart. One site was
cut off at second 33, killed 4 s later, and started a minute after the cut without its recovery records. Unsynced writes survived. The VMs differ in speed, their hosts withheld up to 46% of
single machines, and their network runs on their own cores. These are other machines than the first run's, so small differences mean nothing.

## Results

| | 10,000 phones/s | The first run | 25,000 phones/s | The first run |
|---|--:|--:|--:|--:|
| Checks | **All pass** | 1 fails | **1 and 7 fail** | 1 fails |
| Time for 150 s of arrivals | 152 s | 183 s | 188 s | 550 s |
| A phone's p50 / p99 / max, s | 0.28 / **1.05** / 8.1 | 17 / 107 / 152 | 5.6 / **60** / 157 | 318 / 470 / 543 |
| Each second's p99 before the loss | Median 0.96 s | 1.3 to 1.5 s | 0.8 to 1.6 s until second 24 | Minutes |
| Server CPU; its limit, for cryptography alone | 6,328 s; 1,053 s | 10,432 s | 13,357 s; 1,491 s, or 6.9 s on 216 cores | 34,097 s |
| Half / 90% / all of the gateways finished | 151 / 151 / 151 s | | 178 / 183 / 183 s | |
| Half / 90% / all of the nodes finished | 150 / 150 / 150 s | | 183 / 183 / 186 s | |
| Gateways' machines: user / kernel / steal / disk / idle | 16 / 17 / 9 / 0 / 58% | | 28 / 24 / 5 / 0 / 42% | |
| Nodes' machines | 16 / 8 / 4 / 1 / 70% | | 29 / 12 / 5 / 2 / 52% | |
| Set-up + checks | 70 + 104 s | 105 + 138 s | 318 + 461 s | 435 + 409 s |

The limit is counted from costs that the generators measure on their own machines, which gave 27.5 us for a new payment in one run and 13.6 in the other. The last machines were those that the fault had hit.

At 10,000 phones/s, the worst second's p99 was 2.8 s, at the loss, and it was back under 1 s within 4 s. Eight later seconds of the outage had 1.0 to 1.2 s, and none after the site's start exceeded 1 s.
Check 1 exempted 189 payments for a gateway's loss and 2 for a refusal.

At 25,000 phones/s, check 1 failed for 12,103 late receipts, beside 1.36 million exemptions for refusals. **Check 7 failed 89 times. The 20 that the report lists are payments whose senders had hung up, and which were not in the
ledger before they were uploaded again.** No other check failed.

Cores in use by thread at 25,000 phones/s:

| Threads | Seconds 8-24 | 22-33 | Site lost | Site returning |
|---|--:|--:|--:|--:|
| Nodes: cryptography | 21.5 | 17.0 | 16.2 | 13.2 |
| **Nodes: writing the store, and compaction** | under 0.4 | **36.4** | 4.9 | 3.6 |
| Nodes: apply | 6.7 | 5.6 | 4.1 | 8.4 |
| Nodes: filling the table of decisions | 2.7 | 2.1 | 1.4 | 5.5 |
| Nodes: statements | 1.2 | 1.2 | 1.6 | 2.0 |
| Nodes: all | 43.2 | 74.3 | 38.3 | 49.2 |
| Gateways: HTTPS | 12.3 | 14.5 | 12.4 | 15.8 |
| Gateways: opening packets | 5.0 | 4.7 | 5.0 | 5.6 |
| Gateways: the intake | 4.3 | 4.3 | 4.1 | 5.1 |
| Gateways: calls to nodes | 4.3 | 3.7 | 3.3 | 4.5 |
| Gateways: all | 33.0 | 36.4 | 31.3 | 39.9 |
| Idle share of the nodes' / gateways' machines | 48 / 35% | 24 / 32% | 39 / 17% | 39 / 26% |

A healthy second of the peak takes 76 cores in the JVMs, against an aim of 48. The first run's rate predicted 125.

## What stands in the way

1. **Every replica writes its store in the same seconds.** All shards get the same load, so all 90 replicas reach the threshold for a snapshot together, and write their resident tables. That took 36
   cores from about second 26, and settlement fell from 715,000 to 505,000 a second before the loss. Snapshots need to be spread over time, and their threads to yield to settlement.
2. **Leaders move without a gain when all nodes are busy.** That burst made several nodes count as saturated. Eight handovers followed in about two seconds, three of them of shard 0, which ended where it had begun.
3. **The surviving gateways are full.** Their JVMs used 2 of their 4 cores, and the VMs' network most of the rest, while the nodes were 39% idle. So the layout should give gateways more of the cores, and a phone must cost
   fewer packets. Repeated uploads fell from 459 million to 17 million.
4. **The site's return lowers settlement.** With a backlog waiting, it was 290,000 to 430,000 a second after second 100, against 580,000 to 640,000 on two sites in seconds 44 to 68. New payments also become rarer with time, so that
   overstates the loss. The returning replicas were beyond the log, and downloaded snapshots of up to 1.3 GB each from the loaded survivors, until second 175 and later.
5. **Refused phones wait too long.** The slowest took 157 s, and after second 160 only about 20,000 payments settled each second on idle servers.

## The benchmark itself

Registering took 62 s instead of 125 with twice the batches in flight, and issuing 105 s instead of 168. Reading only a generator's own wallets from the snapshots did not shorten the checks: **that was a wrong guess.**
Each generator also asks every shard for its summary, which scans all accounts, and stack samples showed the nodes' two audit threads in such scans. A replica now keeps the last summary. That is not yet measured.

## Comparison with 0.7.0 on one machine

0.7.0 (d6926b7) alternated with ffca6ede by [the earlier method](verify-once.md#three-run-comparison), with `--shards 3` for the new build, which is 0.7.0's default. Each commit ran its own generator.
**Three pairs were planned, and two finished:** a run of both workloads took 5 to 6 minutes, and the time limit ended 0.7.0's third peak during its checks, without a report. So each median is
the mean of two runs. All eight results passed every check without an exemption. CPU is in us for each of the 3.75 million uploads, and latency is the uploads', in ms.

| `national-peak` | Gateways | Nodes | Total | p50 | p99 | Max |
|---|--:|--:|--:|--:|--:|--:|
| 0.7.0, run 1 | 82.9 | 29.0 | 111.9 | 174 | 740 | 6,611 |
| ffca6ede, run 1 | 39.8 | 54.8 | 94.6 | 78 | 308 | 2,408 |
| 0.7.0, run 2 | 85.6 | 32.9 | 118.5 | 257 | 1,039 | 6,930 |
| ffca6ede, run 2 | 45.8 | 61.9 | 107.7 | 86 | 327 | 1,417 |
| **Ratio of the medians** | 0.51 | 1.88 | 0.88 | 0.38 | 0.36 | 0.28 |

| `national-late` | Gateways | Nodes | Total | p50 | p99 | Max |
|---|--:|--:|--:|--:|--:|--:|
| 0.7.0, run 1 | 63.3 | 39.9 | 103.2 | 141 | 547 | 3,697 |
| ffca6ede, run 1 | 49.8 | 20.0 | 69.9 | 68 | 292 | 2,337 |
| 0.7.0, run 2 | 67.0 | 44.1 | 111.1 | 148 | 571 | 3,779 |
| ffca6ede, run 2 | 44.9 | 19.2 | 64.1 | 60 | 219 | 2,288 |
| **Ratio of the medians** | 0.73 | 0.47 | 0.63 | 0.44 | 0.46 | 0.62 |

- **The host was contended.** It withheld 199, 341, 474 and 70 CPU seconds from the four runs, in the order of the rows, set-up included, against 3 to 91 in the earlier comparison.
  0.7.0's own p99 at the peak was about twice its earlier one, so the peak's ratios probably overstate the gain.
- **The new build's latency is below every run of ffa1e761, and its median CPU is higher.** The late storm took 67 us against 43, and its ratio to 0.7.0 rose from 0.44 to 0.63, while 0.7.0's own cost
  rose by only a tenth. The peak took 101 us against 86, where 0.7.0's rose by a third. The cause was not traced; the shorter dispatch period is a candidate.
