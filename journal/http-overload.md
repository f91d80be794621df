# Excess connections, sequential clients and half-closed requests

All figures are single runs on a shared 32-core machine.

## The wait for a connection

At 1.4 times the handshake capacity, 0.5.0 made new connections wait, and neither refused nor counted any. The first guess was the length of the
listen backlog. A test with a slow handler then never reached the acceptor's pause: Netty's epoll transport accepts **one** connection in each
iteration, whatever `maxMessagesPerRead` says, unless the allocator has `respectMaybeMoreData(false)`. So the limit of 16 and its counter were dead code.

| Option | Verdict |
|---|---|
| A shorter backlog | An overflow drops the SYN. The client waits 1 s or more, and nothing can count it. Not built. |
| A queue of accepted sockets with deadlines | It takes descriptors from open connections. Not built. |
| Keep the kernel's queue, and empty it by resets when it has not been empty for 1 s, then for 100 ms | Built. It is FIFO, so that time bounds each wait, and a burst still fits. |

One gateway on one core, 5,000 connections a second offered for 10 s, with a generator that repeats until it is served:

| | Served a second | Refused and counted | Failed handshakes | p50 and p99 of an upload, repeats included |
|---|--:|--:|--:|--:|
| 0.5.0 | 1,527 | 0 | 2,413 | 5.0 and 27.4 s |
| Now | 1,563 | 326,562 | 606 | 13.8 and 28.7 s |

Refusals cost no goodput. With a single gateway they gain a client nothing, and the median is worse; their use is that it can go to another.

## The sequential client

A loop slept 10 ms whenever it had over 400 events a second. One fast client reaches that rate, is slowed below it by the sleeps, and reaches it
again. The rate cannot tell one client from many, but the number of events that a sleep collects can. The loop now stops sleeping when that
averages under four, and tries again after 500 ms. The bank's loop never sleeps.

| | 0.5.0 | Now |
|---|--:|--:|
| One Python client, `GET /v1/keys`, requests a second | 1,278 | 3,439 |
| Its time in requests over 8 ms | 51% | 3% |
| `phones` at 20,000 uploads/s, the gateway's us for each new payment, alternating runs | 242, 198 | 229, 197 |

The last row includes all changes on this page and the `Date` header.

## Half-closed requests

`ALLOW_HALF_CLOSURE` was not enough:

- Netty 4.2.21 removes a socket without interest from the epoll set, and then fails to add it again; 4.2.22 has the same code.
  A response larger than the socket buffer was cut short. `HalfClosureIoHandler` keeps the socket registered.
- The decoder discards buffered, pipelined requests at the end of the input.
- BoringSSL's engine closes both directions on `close_notify`. The alert is now withheld while a response is due, recognized by its length.
  The first version knew only 19 bytes, but the JDK pads it to 35. A client with other padding still gets no answer.
