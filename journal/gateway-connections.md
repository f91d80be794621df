# Connections: limits, cost and start-up

All figures are from six cores of a 32-core VM whose other cores were overloaded (load average 30 to 130). Library cryptography
ran about 1.6 times slower than on the idle machine, so compare only figures of one row. Each is one run unless several are listed.

## The problem

0.4.0 counted a connection after its handshake, and closed the new one at a fixed limit. So abandoned connections locked out every
phone for five minutes, and unfinished handshakes used up the descriptors of all ports.

Fixing that needs control of `accept`. In Vert.x that took its internal classes, and Vert.x otherwise gave us only a router and a
body buffer. The listeners are now plain Netty, with more code of our own and one rule: a connection that waits for its client is idle,
and at the limit the longest idle one goes. That rule replaces the handshake timeout and the timer of each connection.

| Scenario | Result |
|---|---|
| Two cores, 2,048 descriptors, 12,000 uploads/s, 10% of connections abandoned, 1,000 unfinished handshakes/s | No retry; p99 101-203 ms in each second but the first (423) |
| One core, 3,500, 8,000 and 20,000 connections/s offered | 2,658, 3,042 and 3,260 served a second |
| One core, first copies, one request a connection, 16,000 and 40,000 uploads/s offered | 12,000-12,500 and 11,300-12,100 verdicts/s |

Goodput holds because the acceptor takes only 16 connections for each iteration of an event loop. A first backlog of 4,096 was too
long for one cold core: 13,866 of 36,000 requests timed out. It is now 1,024 for each loop.

## The floor

Microseconds of CPU for a request with no packets, side by side, with the same certificate and client. nginx is 1.22 on OpenSSL 3.0.

| | nginx | 0.4.0 | Now |
|---|---|---|---|
| A new connection and one request, 900/s | 559, 630, 615 | 450, 474, 440 | 368, 380, 360 |
| A request on an open connection, 10,000/s | 39, 42, 44 | 36, 42, 45 | 33, 38, 38 |

`openssl speed` took 47 us for X25519, 28 for a P-256 signature and 85 for a verification. With key generation, the floor of a handshake is
about 95 us of cryptography and 90 in the kernel. The floor of a balance read is a request and one verification; an allowance adds two
Ed25519 signatures and its tickets. The profile of a connection is flat: public-key arithmetic 25%, the rest of BoringSSL 20%, the
kernel 24%, Java 18%, the JVM and libc 12%.

**So the aim of a third of 0.4.0's CPU on short connections is out of this layer's reach.** That workload has one connection for three
payments, and the floor alone is half of a connection's cost.

| Change | Alone | Kept |
|---|---|---|
| Netty instead of Vert.x | 530 to 480 us a connection | Yes |
| No session tickets | 480 to 457, and 315 to 294 at 3,000/s; 450 bytes less | Yes |
| No answer to `close_notify` | The failed write and its stack trace were at least 4% of the profile | Yes |
| Poll every 10 ms instead of 5, side by side | 274 to 224 and 240 to 225 us a request; 20 ms was no better | Yes |
| Wallets' requests on the event loop | The wake-ups of workers had been a quarter of a read's profile | Yes |
| Huge pages for `malloc`, default inlining, the pooled allocator, IPv4 sockets | Within the noise | No |
| P-256 key exchange, or TLS 1.2 | 310 and 314 against 292-301 | No |
| TLS 1.3 resumption | 286 against 292-301: BoringSSL still does the key exchange | No |
| TLS 1.2 resumption | 168 against 314 | No |

Ticket keys shared across gateways were not built. With TLS 1.3 they would save a resumed connection less than tickets cost every
connection. With TLS 1.2 they would save half, but clients would have to refuse 1.3, one stolen ticket key would decrypt recorded
balances and sealing tickets, and a ticket in clear links a phone's connections. A phone that was offline for hours rarely holds a
session either, so the generator makes a full handshake each time.

Also not built:

- Our own event loop and HTTP parser on Netty's internal BoringSSL binding. The frames that it would remove are 22% of the loop's profile.
- Batch verification of wallets' requests, for about 3% of the servers' CPU. It needs a hint in the request, and would let
  unauthenticated input fail batches. It was [built later](balance-read-cost.md).
- One request for a whole synchronization. It saves a request and a verification for each call, but no handshake.

## Large requests

Beside 64 junk connections, 64 full requests arrived together and one iteration of the loop hashed all their packets. Honest p99 in the
first second was 929 and 1,205 ms. A loop now starts one large request in each iteration. Four later runs, with three heap settings, had
438 to 957 ms in the first second. With the shipped settings, seconds from the third on had 168 to 301 ms. That misses the aim of 250 ms on this machine:
two saturated crypto threads leave the loop half a core, and queued junk causes full collections of about 130 ms.

G1 was worse (pauses of 30 to 150 ms, several a second). A heap of 1 GiB gave 124 to 207 ms in most seconds of one run, and 187 to 372 in
the next, whose collections took three times as long, probably from page faults. Neither was kept.

## Start-up

A two-core gateway now answers 2.9, 3.1 and 3.5 s after its start, because it listens before it warms up. That alone made a restart under
load worse: the cold gateway took half of the connections, and p99 was 1,202, 1,079, 937 and 425 ms in its first seconds. With slow start it
was 253, 317, 210 and 169. The limit grows with served requests, not with time, so a slower machine ramps up more slowly.

The nodes' compilers took 114 us a payment in a small storm, a third of the bytecode being Netty's: a node gets few frames, so that code
reaches the compiler's threshold late. 12,000 loopback queries in the node's warm-up cut it to 47.
