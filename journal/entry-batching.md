# Batching log entries and reads

## Problem

At the baseline the three nodes used 93 s of CPU in 30 s whether they settled 86,000 payments or 286,000.
The suspects were audits, compaction left over from set-up, and the number of wallets. A profile with
55,000 wallets showed a similar fixed cost, with audits under 3%. The time went to thread wake-ups, TLS
writes, fsync and the JIT compiler. A log entry costs about 2.3 ms of CPU over three replicas whatever
it holds, and every read index is a round trip too. The number of rounds was what had to fall, while one
upload on an idle cluster must not wait.

## Options

Node CPU for 20 s at 15,000 first copies and 500 balance reads a second. One run each on a shared 32-core
machine, whose load changed between runs, so only the order of magnitude is reliable. The two pairs also
differ in the gateways' own batching.

| Pair | Design | Node CPU s |
|---|---|--:|
| 1 | Wait 10 ms after an entry that had several callers | 43 |
| 1 | Wait 4 ms per extra item, at most 25 ms (`7a177e7`), with a profiler attached | 48 |
| 2 | The same; reads have their own read index rounds | 40 |
| 2 | Reads wait for the next entry (`3cff304`) | 34 |

The longer wait showed no gain by itself, because reads still caused their own rounds. A committed entry
that was proposed after a read arrived proves what a read index proves, so under load reads now cost no
message, and their answers share a socket write with the decisions.

On a dedicated 32-core machine, at 60,000 first copies a second, these changes together with the
gateways' longer write interval and the [JVM options](node-jvm.md) took the nodes from 65 to 36 us per
payment (the later run had 410,000 wallets, not 6 million). The price is latency at the median: 25 ms
became 54 ms, and p99 in a steady second is about 75 ms of the 250 ms allowed.

A wait hurts callers in a closed loop. With it, the settlement tier reached 647,000 payments/s on 9 of
its 12 cores. So an entry no longer waits once 1,024 payments or 64 requests pay for it. The gain of the
payment threshold has not been measured by itself.

## Transfers

A design with one seal for each flush request was dropped on paper: thousands of allowance requests a
second would each seal a batch, and a batch takes two commits to deliver. Callers instead join the next
round of their destination. A round delivers before it seals, so an outage adds no batches either.

## Bugs that tests found

- The queue did not count reads as work, so on an idle shard a read waited for the next tick.
- The warm-up used the wrong key version, so its payments were all rejected and it warmed the wrong
  branch. It now reports how many settled, and a test checks that.
- A follower asked for a digest just after the leader had confirmed an epoch had not cut it yet. It now
  waits up to 3 s for the epoch.
