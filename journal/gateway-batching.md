# Batching on the gateway

A profile at 25,000 first copies/s put 71% of a gateway in cryptography and most of the rest in wake-ups and messages.
The method is that of gateway-http.md: variants side by side, one run each, in microseconds of CPU per upload.

## Crypto threads

| 15,000 uploads/s a gateway | Crypto threads | Gateway |
|---|---|---|
| Two fork-join pools, for verifying and signing (27bbc9a) | 171 | 229 |
| One pool that wakes a thread only at 4 ms of backlog for each running one (91d5e7d) | 167 | 224 |

We expected more than 2%, which is within the noise of one run. It stays because it also halves the thread count, and
gives one measure of overload. The same idea for the JSON routes' pool gained nothing (6.4 against 6.2) and was dropped.

That pool still let every thread sleep whenever the queue ran empty, and sleeping threads are slower (crypto-providers.md).
Now the last thread to be woken goes back to sleep while there is still a backlog, so the others run without a pause (8d22fce).

| Backlog for each running thread, 30,000 uploads/s a gateway | Context switches/s | Crypto threads |
|---|---|---|
| Wake at 4 ms, sleep when empty | 356 | 133.0 |
| Wake at 20 ms, sleep at 5 ms, in the same run | 47 | 129.2 |
| **Wake at 12 ms, sleep at 3 ms**, another run, with wallets' requests | 49-53 | 130.6-132.4 |

With one of two gateways at 20 ms, the run's p99 rose from 82 to 113 ms (that run also delayed the event loops). At 12 ms it was 92.

Wallets' requests moved to the same threads in that commit. On their own pool, 275 requests a second cost 3.8 us for each
upload, or 430 us each, since every one woke two cold threads. That pool now takes 0.3 us; what the crypto threads took
over is within their noise. Requests and batches take turns, so that a flood of reads cannot starve uploads.

## Frames to the nodes

The shard client first allowed one socket write every 4 ms (transport.md). That is too long for a quiet gateway once
balance reads and cache lookups use up the budget, and too short for a busy one, where every frame costs a leader a log entry.
The interval now grows with the load, from 0.5 to 10 ms (a158114). At 8,000 uploads/s a gateway's I/O thread went from
8.8 us to 7.2-9.2: no measurable gain on the gateway. With 3 nodes a busy gateway sends 100 frames a second instead of 250. The
nodes' share of that was not measured by itself. The price is a median latency of about 50 ms at 60,000 uploads/s.
