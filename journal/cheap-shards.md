# The cost of a shard

## Problem

A bank should start with the shards that it will need, and leaders balance better when a node has several. But on three nodes, 128 shards collapsed under 10,000 uploads a second.
The target is at most twice the CPU of three shards.

## Changes

| Change | Why | Gain by itself |
|---|---|---|
| The periodic checks and heartbeat timers of all groups share a thread, which doubles while tasks block | Each woke its own thread ten times a second | Idle, those threads went from 337 to 114 ms/s on three nodes, and all but the compilers from 956 to 761 |
| A leader's partial entries are 6 ms apart for each busy leader of its node | An entry costs its replicas about 1.5 ms, mostly in wake-ups and two fsyncs each | Not measured alone. It bounds a node to 170 entries a second, and adds up to 0.26 s with 43 leaders. |
| A destination gets a batch every second for each 12 shards | All pairs would need 22,000 commands a second, by calculation | Not measured alone |
| Shards share signature batches | A shard had 7 payments in a dispatch, too few for a batch, and each queue kept batches of 2 MB | Cryptography takes about the same with 128 shards as with 3: 491 to 556 ms/s against 497 to 527 |
| A gateway reads a node's status once for all stalled shards | Each read lists every replica, so the cost of a stall grew with the square of the shards | Not measured alone |

Transfers were not combined by node. That saves calls, but not the three commands of a round, and needs a new format; a longer period saves both. Its price is that a payee who spends
fresh money takes the slower path that flushes the outboxes more often.

## Results

A 32-core AMD EPYC machine whose host withheld CPU, mostly from the new build's runs. The three nodes shared four cores, and one gateway had one. 10,000 first copies a second for 20 s,
0.7.0 alternating with 79ba6321, three runs each. That commit also verifies on the nodes, and dispatches more often.

| | Nodes' CPU, s | Gateway's CPU, s | p99, ms | Checks |
|---|---|---|---|---|
| 0.7.0, 3 shards | 9.7, 7.5, 7.4 | 10.1, 9.7, 9.7 | 171, 149, 147 | Passed |
| 0.7.0, 128 shards | | | | No run had finished after 75 s |
| New, 3 shards | 35.1, 32.5, 31.7 | 4.6, 4.4, 4.3 | 308, 101, 99 | Passed |
| New, 128 shards | 87.6, 79.2, 70.2 | 19.8, 13.8, 8.6 | 17,662, 5,546, 1,942 | Passed |

**The target is missed:** 2.2 to 2.7 times the servers' CPU, with the nodes' four cores saturated and [leaders moving](leader-capacity.md#what-failed). In the best run the nodes took 3,358 ms/s against 1,424:

| Threads, ms/s | 3 shards | 128 shards |
|---|--:|--:|
| Cryptography | 497 | 543 |
| Log writes | 160 | 460 |
| Network | 219 | 485 |
| Apply | 68 | 260 |
| Periodic checks and heartbeats | under 40 | 225 |
| Compilers | 204 | 288 |
| Scrapes of metrics | 32 | 135 |

What stands in the way is a log for each shard, with two fsyncs for each append, and heartbeats and probes for each group: 5,000 calls a second. One log for a node needs
another Raft library. A replica also still has about 12 threads, though most sleep.

**Three shards cost twice as much as in 0.7.0 at this load.** A node gets 50 payments in a dispatch of 15 ms, and such a batch takes 50 us a payment with its signature, against a roofline of 25.
Batches grow with the load, so capacity should not suffer. The median fell from 96 to 61 ms.
