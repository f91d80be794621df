# Transport and client batching

## Problem

One client must suit two opposite loads: 600,000 payments/s over a few links, and 60,000 payments/s spread over
30 x 12 links. In the second a link carries a payment every 6 ms, and earlier trials put a round trip on the test VMs
at 0.5-1 ms of CPU, several times the cryptography of a payment. An idle cluster must still answer without delay.

## Batching

| Option | Result |
|---|---|
| Send at once; merge only what queues up while the event loop is busy | Measured below. On lightly loaded links nothing ever queues. |
| One batch in flight per link | Not built. A commit takes about as long as the gap between submissions, so it would merge little. |
| Fixed linger | Not built. The 30-40 ms that 360 links need would be added to every idle upload. |
| Token bucket on a client's socket writes (`WritePacer`) | Chosen. Each node written costs 4 ms of budget, a pass at most 40 ms, with 200 ms of credit. One pass serves all links. |

Method: real clients and servers in one JVM (JDK 17, epoll, BoringSSL, loopback) on a shared 32-core machine at a load
average of about 10. The handler copies the batch and answers at once, so this is the transport alone. 4 s of warm-up,
3 s measured, three alternating runs, uniform shards. CPU is that of the I/O threads at both ends. "Unpaced" is the
same code with `WRITE_INTERVAL_NANOS` set to 0.

| 30 clients, 12 servers, 60,000 payments/s in submissions of 3 | Batches/s | CPU per payment, us | p99, ms |
|---|---|---|---|
| Unpaced | 19,778 / 19,725 / 19,887 | 81 / 86 / 64 | 3.7 / 4.9 / 1.5 |
| Paced | 8,328 / 8,280 / 8,327 | 24 / 27 / 27 | 40 / 40 / 40 |

| 1 client, 3 servers, closed loop with 64,000 payments outstanding | Million payments/s | CPU per payment, us | p99, ms |
|---|---|---|---|
| Unpaced | 4.0 / 5.3 / 5.3 | 0.54 / 0.42 / 0.43 | 29 / 19 / 19 |
| Paced | 5.4 / 4.9 / 5.1 | 0.39 / 0.46 / 0.42 | 22 / 23 / 20 |

Single runs, paced: 100 payments/s take 1.3 ms at p50 and 1.9 ms at p99; deposits, one call each, reach 293,000/s at 5 us.

Pacing by itself saves two thirds of the transport's CPU on many links and changes nothing at saturation. What remains
is still all per message: about 185 us a round trip, against 0.4 us a payment. At 360 links, longer intervals are the
only further saving, and a balance read pays the delay twice. One I/O thread per client has eight times the needed
capacity, so the client's state needs no locks.

Requests are separate frames that share a socket write, not one bundle with one response: in a bundle, an outbox
flush or a shard without a majority would delay every answer from that node.

## Liveness

Regular heartbeats on 360 links would cost as many messages as the payments, so a link pings only when it waits and
receives nothing. Three rules prevent false alarms or make them cheap:

- Silence is counted in timer ticks, so the caller's own pause counts as one tick.
- The server answers pings on its I/O thread, and sends a pong unasked while a large frame is arriving.
- Silence fails the calls but keeps the connection until 2 s, so a GC pause does not cause 30 TLS handshakes.

With a server's I/O thread blocked, payments moved to another replica after 466-604 ms (6 trials).

Pings do not detect a leader that is blocked on its disk. A per-attempt timeout would, but it resends work exactly when
a leader is overloaded. The client instead asks the other replicas for their status, and resends only if one of them leads.

## Found by tests

Netty builds a context from a key and a certificate that do not belong together, so a reload would have adopted a
mismatched pair. `KeyPairCheck` refuses it. Key and certificate share one file so that one rename replaces both.

On two cores, a call whose connect raced with `Transport.close` never completed, because no event loop was left to
report the failure. The transport now tracks its client connections and closes the remaining ones itself.
