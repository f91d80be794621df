# CPU cost of replication

## Problem

A payment may cost 20 us of node CPU over three replicas, the ledger included. `ReplicationBenchmark` runs three groups on
three hosts in one process, with TLS and fsync and an empty state machine. Figures are Java thread CPU over all three
replicas, without GC and JIT, on a shared 32-core machine under other load.

The first profile showed that an entry costs about 3 ms however small it is: wake-ups, socket writes and fsyncs. Our own
message thread took 11% and the library's callback pool 8%.

## Changes

Microseconds per 240 B entry at 100 entries/s per group. The variants ran side by side, three times:

| Variant | Run 1 | Run 2 | Run 3 | Gain |
|---|---|---|---|---|
| Every message goes through a message thread | 3,239 | 3,043 | 3,296 | |
| A: acknowledgements are handled on the network thread | 3,150 | 3,051 | 3,339 | 0% |
| B: appends are handled on the network thread | 3,065 | 3,016 | 3,170 | 3% |
| C: the thread that appends a proposal also sends it | 3,064 | 3,015 | 3,190 | 3% |
| A, B and C (3e57d39) | 2,850 | 2,664 | 2,783 | 13% |

Why the three together gain more than their sum was not established. A and B apply only when the library will not touch the disk;
a new term or a lagging follower still leaves the network thread. With 240 kB entries the difference was lost in the noise
(4.2, 5.8 and 3.7 ms before; 4.4, 3.8 and 5.7 ms after).

From the start the log uses the hardware CRC-32C instead of the library's table-driven CRC-64, and timers share one thread
instead of the library's wheels, which tick every millisecond. Neither was measured by itself.

## Result

At 600,000 payments/s (100 entries/s of 480 kB in each of three groups) replication cost 4.8, 3.2 and 2.9 us per payment, with a p99 of
12 to 13 ms. Nine idle replicas take 0.08 cores.

A small entry still costs 2.2 to 2.9 ms: three fsyncs, four TLS messages and the library's three queues, each with its own thread.
The number of entries per second, which the node's batching sets, matters more than anything left in this module.
