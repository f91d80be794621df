# The national storm at full size

## Questions

One machine runs an eighth of the storm on three nodes, so it cannot answer these:

1. Do the benchmark's set-up and final check take at most 6 minutes with 36 million wallets and 96 generator cores? That is only [predicted](national-benchmark.md#set-up-and-checks).
2. With [verification on the leaders](verify-once.md), do 216 cores serve 25,000 phones a second, and what limits them when a site is lost and returns? Fan-out to 30 shards and
   the cost of a real network appear only at this size.

The smallest cluster that answers them is the target's: 216 server cores and 96 for the generators.

[A second run](national-second-run.md) follows the redesigns that this one called for.

## Method

Commit `e923524e`, one run each, on a new cluster. 15 nodes of 8 cores with 30 shards, and 24 gateways of 4 cores, in three sites 10, 20 and 30 ms apart; 12 generators of 8 cores.
The machines are AMD EPYC VMs that differ in speed. Their hosts withheld 8 to 15% of the CPU, and their network runs on their own cores. One site was cut off from
everyone, killed 4 s later, and started after a minute without its recovery records. Unsynced writes survived. `offpay bench merge --faults` gave the results.

The first run is `workloads/national-phones.json`, with the loss at second 39. It collapsed before the loss, so it says nothing about failover. The second therefore has
40% of its rate, 4 million wallets, 3.4 million payers and 600,000 payees, with the loss at second 30.

## Results

**Both runs failed check 1,** with receipts after more than 30 s. No other check failed: no payment was lost or doubled, and every balance was right.

| | 25,000 phones/s | 10,000 phones/s |
|---|--:|--:|
| Time for 150 s of arrivals | 550 s | 183 s |
| Phones served each second | 6,324 | 7,593 |
| A phone's p50 / p99 / max | 318 / 470 / 543 s | 17 / 107 / 152 s |
| Each second's p99 before the loss | Minutes, by second 6 | 1.3 to 1.5 s |
| Late receipts | 271,184 | 20,590 |
| New payments; verifications and signatures for each | 77.2 million; 1.01 and 1.18 | 30.9 million; 1.00 and 1.11 |
| Server CPU; its limit, for cryptography alone | 34,097 s; 3,245 s, or 15 s on 216 cores | 10,432 s; 1,259 s, or 5.8 s |
| Half / 90% / all of the gateways finished | 496 / 501 / 503 s | 177 / 179 / 180 s |
| Half / 90% / all of the nodes finished | 534 / 534 / 534 s | 179 / 179 / 179 s |
| Gateways' machines: user / kernel / steal / disk / idle | 31 / 26 / 8 / 0 / 36% | 22 / 21 / 11 / 0 / 46% |
| Nodes' machines | 21 / 10 / 15 / 2 / 53% | 22 / 9 / 12 / 2 / 55% |
| The generators' lag, p99 | 153 ms | 28 ms |
| Set-up + checks | 435 + 409 s | 105 + 138 s |

There is no long tail of machines. The last gateway was one that the fault had hit, and the nodes finished together. They mostly waited, while refused phones waited too.

Cores in use by thread, from samples of 6 to 15 s:

| Threads | 25,000, second 20 | 10,000, second 20 | 10,000, site lost |
|---|--:|--:|--:|
| Nodes: cryptography | 20.9 | 13.0 | 11.3 |
| **Nodes: scans, which here are sellers' statements** | 12.5 | 3.5 | **15.0** |
| Nodes: apply | 6.0 | 3.7 | 2.8 |
| Nodes: all | 51.1 | 29.8 | 37.1 |
| Gateways: HTTPS | 12.5 | 6.7 | 9.2 |
| Gateways: opening packets | 8.4 | 4.0 | 4.4 |
| Gateways: calls to nodes | 7.0 | 4.1 | 3.8 |
| Gateways: datagrams | 5.4 | 1.1 | 2.0 |
| Gateways: all | 42.5 | 20.3 | 24.2 |

## What stands in the way

1. **One saturated leader stalls every phone.** In the second run, the lost site's ten shards did not spread evenly, and one node took four leaders where its partner kept two.
   Its host also withheld 22% of its CPU, and it was 11% idle. It made 44,714 of the surviving nodes' 44,715 overload refusals, while the other nine were 16 to 54% idle. A phone's 40 packets
   touch most shards, so nearly every phone meets that node. The gateways closed 2.4 million connections as overloaded, although they were a third idle. Leaders must
   move by measured load, or followers verify; and a shard's refusal must not close a gateway.
2. **Overload feeds itself, and outlasts its cause.** At the full rate, settlement fell from 656,000 a second to 436,000 to 521,000 before the loss, and to about 110,000 once arrivals had ended,
   with every server up. Uploads were repeated 459 million times, and five minutes after the start the spools held 12.8 GB of refused packets. In the second run, phones
   from the moment of the loss were served only when the load ended, 140 s later, so new phones starve old ones.
3. **Statements.** Sellers are 2% of the phones, but each statement scans all 30 shards. That cost quadrupled after the loss, and exceeded the cryptography. The likely cause is that
   every repeated synchronization asks again; it was [traced later](phone-cost.md#statements).
4. **The cost of a phone.** A healthy cluster used 50 cores in its JVMs for 10,000 phones a second, or 125 for the target, before the VMs' network. The aim is 48.

0.7.0 had a p99 of 5.6 s at the same rate and with the same kind of fault, but [on 24 smaller nodes, without statements and with few wallets](national-baseline.md). It has not run this workload,
so the runs do not show how much of the difference is a regression. The first item is a cost of verifying on leaders, which [three nodes did not show](verify-once.md#hard-cases).

## The benchmark itself

Set-up and checks took 14 minutes, against a limit of 6 and a prediction of about 5. The prediction scaled the CPU of a small ledger, and was wrong in each step:

| Step | Seconds | Server CPU, s |
|---|--:|--:|
| Registering 36 million wallets | 125 | 5,452 |
| Funding 19.5 million | 89 | 3,289 |
| Issuing 18 million allowances | 168 | 7,573 |
| Checking hung-up payments from a snapshot | 186 | 3,927 |
| Reading the final snapshot | 159 | 3,366 |

The servers' JVMs used only 21 to 45 of 216 cores in these steps, so they wait for round trips or single threads. Each generator reads every row of both snapshots. The files for the merge had 3.6 to 4.6 MB each.
