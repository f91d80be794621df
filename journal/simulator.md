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
50 GiB. [region.md](region.md) has the run on 955 machines.
