# Faults on real processes, without root

## Problem

The fault tests and the benchmark must kill, pause, partition and mis-time real servers on any
developer's machine, several clusters at once, with no test hook in the servers.

## Choices

Only the chosen options were built; the others were rejected for the reason given.

| Need | Rejected | Chosen |
|---|---|---|
| Partition | iptables and network namespaces need root. A proxy that closes connections is a fault that the peer sees at once, which is the easy case. | One TCP proxy per link that stops reading, per direction. Only clusters that ask for partitions have proxies. |
| No orphans | A shutdown hook misses SIGKILL. A server that watches its standard input cannot exit while paused. | A shell blocks on a pipe from the parent, then runs `offpay cluster down --delete`. |
| Ports | Binding port 0 and closing it leaves an ephemeral port, which an outgoing connection can take while its server is down. | Blocks below the ephemeral range, each claimed by listening on its first port. |
| Wrong clock | An injected `Clock` misses libraries and TLS. libfaketime is not part of a JDK. | A Java agent offsets each read of the clock; the test checks the server's `Date` header. |
| Crash inside a transfer | Crash points in the node are test hooks. | Two disjoint copysets, and one-way partitions that hold a batch or its acknowledgement. |

The clock case shaped the certificates: they are valid from 1970 and for three years, because a
server whose clock is a year off would refuse its peers under the usual "now, for one year".

Two of the five transfer steps, an entry appended but not committed on either shard, depend on the
message arriving before the leader steps down. The test does not assert that it did. The other
three steps are asserted before the crash.

## The tests can fail

Each mechanism was broken in a scratch copy, and the unchanged test was run once.

| Broken | Test | Result |
|---|---|---|
| `isDecided` always false | `ExactlyOnceTest` | Copies got different receipts |
| A repeated transfer batch is applied again | `TransferCrashTest` | The payee had 168, expected 105 |
| Queries skip the read index | `QuorumFaultTest` | The resumed leader answered a balance of 0 after a receipt for 100 |
| A non-empty disk is trusted without recovery | `DiskLossTest` | The replica with the old disk did not wait for the holder of the commit |

## Bugs that the first runs found

- No gateway with more than one event loop could start: Vert.x refuses one deployable instance
  supplied twice.
- Comparing replicas right after a snapshot reported a missing cut in 2 of 11 tests, because a
  follower cuts later than its leader. `offpay audit --full` would have raised a false alarm. The
  gateway now waits for the cut.
- The demo's leader kill proved nothing: its slowest upload took 137 ms, less than an election. With
  40 copies in one shuffle, every payment had settled before the halfway point, and the gateways
  answered from their caches. Copies are now shuffled in windows. For the same reason, the tests
  reseal a payment before asking for its receipt again.

## Check of a changed test

b18e54f changed `TransferCrashTest` to repeat a step until the message is found in the leader's log. A second model, which did
not write it, read the change: every attempt still crashes both leaders and verifies the balances, so it is stricter than before.

## Size of a local cluster

On a shared 32-core machine, an idle local cluster of 12 nodes and 30 gateways started in 24 s and used 10 GiB of memory, before 0.5.0.
