# Dispatching on the wall clock

## Problem

At 60,000 first copies/s a payment cost the nodes three times what it costs at saturation. In a profile, about 45% was work for each
frame and log entry: wake-ups, TLS writes, fsyncs, and code that runs with cold caches. A payment waited twice, up to 30 ms for its
gateway's frame and up to 25 ms for an entry, so halving both counts would have added 55 ms.

## Options

| Option | Decision |
|---|---|
| A longer wait on the node alone | Not built. It saves no frames, and the two waits still add up. |
| The node waits for a frame from every recent gateway | Not built. The gateways' phases differ, so it would wait a whole period. |
| All gateways send at multiples of 60 ms on the wall clock, and the node proposes when the burst ends | Built (`600155e`). |

## Measurements

Pairs of clusters side by side, on 16 CPUs each of a shared 32-core machine: 3 nodes, 2 gateways, 6 million wallets, one run. The host's
speed changed between pairs, so compare within a row only.

| Change | Node us per payment | p99 of a steady second, ms |
|---|--:|--:|
| Aligned dispatch (`600155e`) | 31.3 to 28.1 | 88 to 126 |
| [Snapshot when idle](settlement-tier.md#work-that-set-up-leaves-behind) and a prefetch in the flush (`e24e680`, `a0cc952`) | 26.1 to 24.0 | |
| [Huge pages](node-jvm.md#huge-pages) (`2530b3c`) | 23.0 to 19.1 | |

We had predicted 13 ms more at p99, not 38. The period is longer than the two old waits' typical sum, and each step now handles a
burst twice as large.

## What the first version got wrong

**Copies needed five dispatches.** A copy looks up its digest, and polls until the claimant has submitted the payment and stored the
verdict. With aligned gateways, a poll and its store reach the node in the same burst, in either order. At 300,000 uploads/s the steady p99 rose
from about 110 to 175 ms, although lookups already went every 30 ms. In `70c1567` the node holds an answer that says "busy" for 6 ms and looks again.
That gave about 150 ms, and replaced the gateways' poll timer, which was 6% of a gateway among 30.

**Transfers made their own entries.** With 12 shards, each gets about 25 steps of transfers a second at random times, so the entry rate
did not fall. Sealing all shards at one instant was rejected on paper: a destination would apply a whole second of credits in one pause.
In `dfd0445` those steps wait for the next payments. With 12 nodes, 30 gateways and 60,000 uploads/s of the default workload, the nodes went
from 81 to 65 us an upload, in one run each. The price is up to 75 ms for each step of an outbox flush under load, which was not measured.

**A closed loop can get stuck.** The settlement tier's generator shrinks its window above 50 ms, and a small window would get the 60 ms
period. We found this by reasoning, and its smallest window now holds two full frames for each shard. Requests, which bulk imports
send in a closed loop, lengthen the period half as much as uploads.

## Result

All changes of 0.3.0 on a dedicated 32-core machine, alternating with 0.2.0, in the order of the runs:

| Commit | Gateways, us | Nodes, us | Over the roofline |
|---|--:|--:|--:|
| 0.2.0 | 159, 127, 144 | 32, 23, 32 | 1.75, 1.40, 1.64 |
| `c50c7fd` | 134, 137, 139 | 17, 17, 18 | 1.41, 1.45, 1.47 |
| 0.2.0, another machine | 136, 135, 139 | 27, 27, 21 | 1.43, 1.52, 1.49 |
| `cb94ec7`, with fuller event loops | 133, 135, 132 | 19, 17, 16 | 1.42, 1.39, 1.38 |

On test VMs the clocks differed by up to 86 ms, and nodes still saved 13 to 24% ([region.md](region.md)). So alignment itself has been
shown only on one machine, and never apart from the longer period.

## One node's clock (0.6.0)

12 nodes and 30 gateways on two-core test VMs whose clocks differed by up to 86 ms, one run each. With `phones.json` in three sites:

| Dispatch | Entries/s for each shard | Nodes, cores |
|---|--:|--:|
| Each gateway's wall clock, 100 ms | about 38 | 3.10 |
| The same, with the clocks set by hand | about 11 | 1.88 |
| The clock of shard 0's leader, 90 ms, 6 million wallets, a new cluster | about 12 | 2.37 |

We also built "Dispatch when a shard's previous call completes", and removed it in "Return to dispatching by period". At 450,000 first copies/s it had
p50 95 and p99 242 ms against 97 and 160, and took 53.0 us on gateways against 45.8 and 13.4 on nodes against 12.9. Its verification batches were smaller, which probably explains the gateways' part.
