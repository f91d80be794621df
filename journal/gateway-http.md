# The cost of a request and of a handshake

Method: the variants run as different gateways of one cluster in one benchmark run, so they share the noise of a
shared 32-core machine (load average 40-110). CPU is read per thread. Each comparison is a single run.

## Handshakes

With one packet per connection a gateway spent 1.2-1.4 ms on each. A profile showed zlib compressing the certificate
for every handshake. Netty also prefers the ML-KEM group and frees engines with finalizers, and Vert.x's context
factory has no options for the last two. `ListenerTls` builds the context itself (d4e34bc). The changes were measured together:

| 800 connections/s | Event loops | Whole gateway |
|---|---|---|
| Vert.x's context | 640 us | 1,388 us |
| Cached key material, X25519 first, no compression, no delegated tasks, reference counting | 461 us | 1,110 us |

## Event loops

Fewer loops are cheaper, probably because each wakes to more work with warmer caches. On a dedicated 32-core machine at 30,000
uploads/s a gateway, 8 loops cost 12.0 us an upload and 2 cost 8.4 (that run also had huge pages); on the shared one, 22.8 and 16.1.
But with short connections three quarters of the work is on the loops, so there is still one for two processors.

Instead, `ConnectionAcceptor` fills a loop with 128 connections before it uses the next (8d22fce). A connection has one request at a
time, so the count also bounds a loop's queue, and no measure of utilization is needed. At 30,000 uploads/s a gateway:

| | Event loops, us an upload | Context switches/s |
|---|---|---|
| 6 loops, round-robin | 13.8 | 1,877 |
| 1 loop, in the same run | 8.9 | 1,031 |
| 1 loop that polls at most every 5 ms | 7.5 | 198 |
| 2 such loops, in the same run | 10.1 | 419 |
| **6 loops, filled in turn**, three gateways in two runs | 8.4-9.6 | 1,359-1,458 |

The delayed poll was a three-line experiment that parked the loop. It gains 1% for up to 10 ms of latency, and was not kept.

The acceptor's first run gained nothing: the benchmark's set-up had left up to 2,048 idle connections open, which filled every loop.
It now closes them (c421bda). So a gateway with more than 128 connections for each loop, idle or not, behaves as before.

## Found on the way

No gateway could start at first: Vert.x refuses one verticle instance for several loops, and the unit tests used one
loop (cf2981c). `ListenersTest` now uses three.

## Other workloads

To check that these changes do not only suit the main workload: one 12 s run each on 24 CPUs of a shared 32-core machine, with 3 nodes, 2
gateways and 55,000 wallets. The first two ran at c421bda and the others at 8636eb1. All passed every check.

| Workload | Uploads/s | Gateways, us an upload | p99 ms |
|---|---|---|---|
| One packet for each connection | 8,000 | 547 | 78 |
| 10,000 reads and 3,000 allowance requests a second | 60,000 | 84 | 116 |
| 1,000 packets for each request | 60,000 | 33 | 120 |
| 90% invalid | 60,000 | 21 | 116 |
| One first copy for each request, persistent connections | 60,000 | 207, 215 | 298, 417 |

The last was as bad at bc9e9e9 (371 ms), and only in its first seconds. The cause was in the generator: that load needs over 4,000
connections, but it opened at most 3,000 beforehand, so requests waited for its handshakes. With a limit of 8,000, p99 was 145 ms.

## Fewer wake-ups after all

Once the nodes' share had fallen, 1% mattered. Event loops in us an upload at 30,000 first copies/s a gateway, one run each on a shared 32-core machine:

| Change | Before | After |
|---|--:|--:|
| A busy loop sleeps 5 ms when it has no work, as a Netty select strategy (`228fd61`), side by side | 8.3 | 7.3 |
| The same and aligned dispatch at 300,000 uploads/s with copies, side by side | 4.9 | 3.8 |
| 512 established connections on a loop instead of 128 (`35b5522`), separate runs | 6.4 | 4.8 |
| A sleep of 10 ms, with huge pages for `malloc`, side by side; not kept | 4.8 | 4.4 |

Longer waits at the nodes mean more open connections, which had spread the requests over three loops again. A connection counts four times
during its first 500 ms, so a loop still takes at most 128 handshakes at once. Default inlining saved 0.4 us here and cost 1.4 in the compiler.
