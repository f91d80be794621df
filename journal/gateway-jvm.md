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

That was before the second warm-up, when first compilations hid everything else. With 12 nodes and 30 gateways, a compilation log
showed about 20 hot methods discarded within 0.4 s of the first upload, at branches that warm-up had not taken. Fifteen gateways
of each kind in one run, 40,000 first copies/s for 12 s on 24 CPUs of a shared 32-core machine:

| | Total | C2 |
|---|---|---|
| Uncommon traps | 289 | 38 |
| **None** (`PerMethodTrapLimit=0`) | 267 | 24 |

## Warm-up

The first warm-up (d067df2) ran the packet path for at most 4 s against a fake ledger. With 30 gateways on one machine
each got too little CPU in that time, and node links, handshakes and balance reads stayed cold. The second (19c4d6b) runs a
fixed number of requests through the real client, against a loopback node.

| 12 nodes, 30 gateways, first copies, dedicated 32-core machine | Compilers | Gateways |
|---|---|---|
| First warm-up | 51 | 302 |
| Second warm-up (and the parallel collector) | 20 | 255 |

By itself, side by side at 8,000 uploads/s for 10 s: 217 with warm-up and 264 without. Tests and the demo skip it.

Its 800 rounds each waited about 20 ms for paced writes and polls. The same requests in 200 rounds cut a gateway's start from
21 to 14 s, and from 35 to 27 s of CPU, on 8 shared CPUs. Compilation is 10 s of that.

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

A larger young generation had its own cost, found in a GC log. It fills so rarely that 45 MB of start-up state was still being
copied in every collection of the timed run, by as many threads as processors. At 30,000 uploads/s a gateway, on a shared 32-core machine:

| | GC | Pause |
|---|---|---|
| 12 threads | 3.3 | |
| 2 threads | 1.2 | 28-40 ms |
| **2 threads, promotion after one collection** (6c2bd34) | 0.2 | 3-12 ms |
| Serial collector, promotion after one collection | 0.2 | 5-10 ms |

## All changes together

These options, Corretto's X25519 (crypto-providers.md) and the use of fewer threads (gateway-batching.md, gateway-http.md). A
dedicated 32-core machine, 3 nodes, 2 gateways, 55,000 wallets, 60,000 first copies/s for 15 s, three alternating runs:

| | Gateways | Roofline | Ratio | p99 ms |
|---|---|---|---|---|
| bc9e9e9 | 188, 184, 177 | 115, 117, 115 | 1.63, 1.57, 1.54 | 112, 86, 84 |
| 1e756a9 | 144, 149, 130 | 108, 109, 107 | 1.34, 1.37, 1.22 | 148, 166, 81 |

The aim for the gateways alone was 1.15. The bare cryptography on 16 threads was at 1.14-1.25 in the same runs.
The two high p99 figures were not explained. At 5779af0, two more runs had 140 and 146 us, p99 85 and 90 ms, a roofline of 108,
and `crypto_under_load_us` of 141 and 148.

## Unsolved: the first second of 42 servers on one machine

12 nodes, 30 gateways, 60,000 first copies/s for 15 s, a dedicated 32-core machine, commit 5779af0:

| Gateways | Nodes | p99 of the run | First second | A snapshot's second | A steady second |
|---|---|---|---|---|---|
| 242, 235, 237 | 122, 112, 114 | 516, 408, 437 ms | 540-711 ms | 147-277 ms | about 90 ms |

Before these changes it was 367 us in all and 674 ms. The diagnosis used 40,000 uploads/s on 24 shared CPUs. The steady load takes
three quarters of them, because each of the 360 links carries frames of about three payments: the gateways' node links cost 58 us a
payment, against 2.5 with two gateways. In the first second the 43 JVMs' compilers take another 5-7 CPUs, over 100 threads are runnable,
and every gateway is equally late.

Running the compiler threads at nice 12 made it worse (1,943 against 425-1,215 ms). Compilation during the run tripled, probably because
warm-up ended before they had finished. Fewer frames on lightly loaded links would free the most CPU, at a cost in latency. That was not tried.
