# The gateway's JVM: compiler, warm-up and collector

The first profile under load put 31% of a gateway's CPU in the C2 compiler. A storm is measured from its first second,
so that counts in full. CPU is in microseconds per upload, and each figure is from one run.

## Compiler

Four gateways of one cluster with different options, 4,000 first copies/s each for 20 s, on a shared 32-core machine:

| | Total | C2 | Verifying | CPU before the run |
|---|---|---|---|---|
| Defaults | 419 | 76 | 153 | 44 s |
| C1 only | 408 | 0 | 215 | 21 s |
| **Limited inlining** (765538c) | 339 | 19 | 159 | 28 s |
| The same, no uncommon traps, parallel collector | 327 | 18 | 159 | 29 s |

C1 alone lacks the SHA-256 and AES intrinsics. Disabling traps did not reduce compilation, so it was dropped.

## Warm-up

The first warm-up (d067df2) ran the packet path for at most 4 s against a fake ledger. With 30 gateways on one machine
each got too little CPU in that time, and node links, handshakes and balance reads stayed cold. The second (19c4d6b) runs a
fixed number of requests through the real client, against a loopback node.

| 12 nodes, 30 gateways, first copies, dedicated 32-core machine | Compilers | Gateways |
|---|---|---|
| First warm-up | 51 | 302 |
| Second warm-up (and the parallel collector) | 20 | 255 |

By itself, side by side at 8,000 uploads/s for 10 s: 217 with warm-up and 264 without. It costs about 25 s of CPU, and a
gateway that is restarted under load takes about 20 s to be ready. Tests and the demo skip it.

## Collector

A dedicated 32-core machine, 3 nodes, 2 gateways, 60,000 wallets, 60,000 first copies/s for 20 s, commit a279466:

| | Gateways | GC threads | Peak RSS | p99 |
|---|---|---|---|---|
| G1, 20 ms goal | 183 | 0.6 | 1,868 MiB | 567 ms |
| G1, 192 MiB young, huge pages, 2 event loops | 176 | 0.9 | 793 MiB | 142 ms |
| Parallel, otherwise the same | 168 | 0.9 | 604 MiB | 108 ms |

Collection is cheap under either, and the differences in CPU are near the noise. We chose the parallel collector for its memory.

A wrong guess followed: a fixed young generation of 128 MiB. At 120,000 first copies/s the queues filled, every collection
copied them, GC rose to 10.7 and the cluster reached only 101,000/s. The young generation now grows with the machine (7878932).

## Against the roofline

The best run above cost 168 on gateways and 30 on nodes, 1.72 times the roofline of 115; the goal was 1.4. The crypto
threads took 151, HTTP 8, balance reads 3 and node links 2. So the crypto threads alone use most of the allowance (crypto-providers.md).
