# Simulating 400,000 phones on one machine or on 1,000

## Ordering events

Three days are about 25 million encounters, and an upload blocks for milliseconds on a real cluster. A barrier at each time step
would idle the cores during every upload, and would cost a message to every neighbor where a message takes up to 1 ms of CPU.
It was not built. Instead an event waits only for the previous event of each of its phones. An encounter between partitions is the
same thing with the other side's messages as one more dependency. All partitions order encounters alike, so the earliest unfinished
one can always run, and there is no deadlock and no clock traffic. The system test gets the same encounters and the same number of
settled honest payments from one process and from three.

Visitors stay within three areas of a ring, so a partition talks to its neighbors only. The price is realism: a larger festival
has more areas, not a better mixed crowd. The two barriers around the storm use a binary tree, 18 hops for 950 partitions where the
ring would need hundreds. The first also sums the backlogs, so that each partition paces itself in proportion and all end together.

## An exact audit in 25 kB

A list of payment ids would not fit. Each partition instead compares its own wallets with the bank, and keeps sums: counts, the
gates' total, and a checksum of the receipts on the payers' and on the sellers' side. Only the plots need a join across partitions,
since a payment may be uploaded far from its seller. They use a sample chosen by payment id, which is the same everywhere. A system
test adds one minor unit to the transit wallet and sees the audit fail.

## Profile

20,000 phones for three days on a shared 32-core machine, one run each: 1,193 s of CPU and 100 s in all, then 570 s and 68 s
after a1811a1, with the same delivery figures. Its changes were not timed separately. In the first profile:

- 15% of the Java samples read the clock, once for each verdict in each maintenance pass of the relay.
- 8% derived a wallet's public key again.
- Native verification does not appear in Java samples. Gossip gives each verdict to roughly a hundred phones, an estimated 500 s,
  so the phones of a process now share successful verifications.

What remains is mostly cache misses in the verdict tables, and 11 s of collection pauses in a 5 GB heap.

## Contact files

Of 117 re-saved variants of three samples, six were silently misread at first: `"32,520"` in a comma-separated file became two
fields, `#VALUE!` passed for a comment, and an unknown word in place of `CONN` became a person. Each is now an error that names the line.

## Full size

From 570 s of CPU for 20,000 phones we expected 8 to 12 minutes for 400,000. On a dedicated 32-core machine (2f91038) the run
took 17.6 minutes and 18,200 s of CPU, 1.6 times as much per phone. The machine had 64 GiB, so the heap limit was raised to
50 GiB. [region.md](region.md) has an early run on 955 machines.

## Phones that synchronize as shipped ones do

In earlier releases the storm was bare uploads over shared HTTPS connections. With 0.6.0 each phone ran the wallet's whole `synchronize()`, but
still through its process's few clients. We expected that to hide only the handshakes of the sellers, 2.4% of the phones. "Give each
simulated phone its own client in the storm" showed otherwise: a rehearsal of 10,000 phones on 15 test VMs made about 10,000 handshakes.

The full run had 400,000 phones on 958 one-core test VMs, and 12 nodes and 30 gateways with two cores each. Processors differ by up to
a factor of two between these VMs, and their traffic goes through tunnels that use their own cores. Counted from the storm's start, a node lost
power at 26 s, a gateway at 46 s and another node at 83 s, each for 5 s, and a third node was paused at 61 s for 10 s. These are the
scheduled times; the nodes' faults show in the upload rate about 5 s later. Each row is one run:

| Storm | Uploads | Per second | p50 ms | p99 ms | Longest ms |
|---|--:|--:|--:|--:|--:|
| Earlier, on 955 VMs: uploads alone, shared connections | 6.7 million | 59,956 | 66 | 305 | about 10,000 |
| Whole synchronization, a client for each phone | 6,669,850 | 59,892 | 305 | 1,081 | 2,621 |

The rows measure different things, since the second includes the status, the updates and a handshake by a JVM on one core. We did not
separate these. All 12 checks passed for 696,912 payments, and so did `audit --full`, with 696,539 signatures and 36 replicas. No
synchronization failed and no server logged an error. A node's power loss halved the rate for one second, and the next made up for it;
the gateway's does not show. Gateways used 34 to 54% of their two cores and nodes 21 to 42%, tunnels included.
The run and the control below preceded "Send each packet to the gateway that its payment id selects".

**Nearly every phone used both transports.** The gateways counted about 1.83 million datagrams and 396,000 handshakes. The cause is the deny
list: the first rejected payment of a clone changes it, and a phone that holds at most 100 entries always fetches a changed list, over HTTPS.
A control with 2,000 phones on a shared 32-core machine, one run each:

| Cloned wallets | Rejected payments | Datagrams | Handshakes |
|---|--:|--:|--:|
| None | 0 | 9,778 | 122 |
| 1% | 9 | 8,543 | 1,915 |

So a storm without fraud understates a phone's cost in one with it.
