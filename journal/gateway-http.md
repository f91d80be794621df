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
We keep one loop for two processors all the same. The difference is 2% of the total, and with short connections three
quarters of the work is on the loops.

## Found on the way

No gateway could start at first: Vert.x refuses one verticle instance for several loops, and the unit tests used one
loop (cf2981c). `ListenersTest` now uses three.
