# A slow or half-reachable node

## Problem

0.5.0 replaced a dead leader in a second, and a sick one never. Upload p99 of each second under an 8 s fault on a leading node, at
3,000 uploads/s on a shared 32-core machine (one run each):

| Fault | Before | After: first three seconds | After: later seconds |
|---|---|---|---|
| `isolate` | No answer until the fault ended; 9,691 ms | 617, 21, 51 | 10 to 35 |
| `delay` | 872 to 1,036 | 586, 556, 13 | 10 to 17, and one of 249 |
| `stutter` | 334 to 351 | 318, 346, 13 | 12 to 17, and one of 229 |
| `slow_disk` | 28 to 58 | 9, 27, 12 | 8 to 16 |

The guess that a slow leader disk hurts most was wrong: two followers commit without it. Slow disks hurt elections.
The "after" run also had other changes of 0.6.0, which explain its lower ordinary latency.

At 60,000 uploads/s on a dedicated 32-core machine (600,000 wallets, faults of 7 s, three runs), no upload waited over 1.0 s and no read over 0.82 s:

| Fault | p99 of the first second, ms | Second | Third | Worst later second |
|---|---|---|---|---|
| `isolate` | 702 to 736 | 96 to 106 | 139 to 150 | 72 |
| `delay` | 668 to 711 | 564 to 695 | 69 to 73 | 77 |
| `slow_disk` | 99 to 100 | 145 to 150 | 68 to 71 | 74 |
| `stutter` | 387 to 396 | 385 to 395 | 67 to 68 | 70 |

A node that shared one core with 100 busy loops handed over after 1.7 s, and p99 fell from 900 to 80 ms. With 16 loops it stayed, at a p99 of
about 220 ms. Delay on the links to the gateways alone is not measured, and moves nothing.

## Reaching a leader through a replica

| Option | Verdict |
|---|---|
| A follower forwards the request and names the caller | A stolen node could name a bank gateway, and deposit money. Rejected by reading. |
| The same, with the caller's signature on each request | A signature on the payment path, replay protection, and a change to every service. Not built. |
| Only hand over | Fails when different gateways have lost different nodes, and leaves out the tools. |
| The replica copies the bytes of the caller's own TLS session | Chosen. It sits below every service and caller, and works with a 0.5.0 leader. |

A call uses a relay only after the target has answered through it. Sending the call itself on trial would have added another 0.6 s to
every failover from a paused leader. All of the target's peers are tried at once, which needs no rotation and no further timeout.

## Deciding who is slow

The old rule compared the leader's durable index with a follower's. With 1 s per fsync on every node, the phases of the syncs differ
by more than its 0.7 s, so it handed over, and the election then failed. It is gone.

A round trip does not say which end is slow. But the round trip to a replica's *nearest majority* does: with one delayed node of three, only that
node has no near peer. So each replica computes what it would add to a commit, and all compare one number, which excludes cycles.
The number includes the needed follower's fsync. With one node dead and one slow, both survivors then get the same sum, and nobody pays
for an election that cannot help.

Filtering each signal over a window was designed and dropped: after a healed partition, one late probe filled the window. The comparison
itself must now hold for 0.8 s, which also covers the 300 ms age of the reports when all nodes slow down together.

One pause counts for at most 300 ms, so a single long collection moves nothing. The probes replaced those that kept connections open.

The two slow seconds in the table were returns to a preferred leader in *another* shard. During the transfer no replica named a leader, so clients
tried each in turn, the slow one included. A leader now names its successor, and a candidate itself.

## Elections on slow disks

A vote takes three syncs in a row: the candidate's, then the voter's term and vote. Three timeouts of the library ignored that:

- The candidate gave up after 0.8 to 1.6 s. The timeout now grows by 1.5 times the measured election, and is re-read while it runs, because in an
  idle group the election's own syncs are the first slow ones. It also doubles with each failure.
- The voter restarts its timer *before* it syncs the vote, so it had timed out by the time it answered. It now waits for the candidate.
- Late responses to votes and appends were discarded.

That was not enough. With 2 s per fsync, one of the first two real failovers took three terms and 22 s. The rule that lets the higher of two
pre-voting nodes wait ran when a request *arrived*, but the answer waited seconds for a log flush, and by then the wait was over. And a node's own
pre-vote result was checked before it queued behind the vote that should have cancelled it. Both now run in order on the message thread, and a candidate grants no pre-vote.
Of 48 in-process failovers, 9 took three terms before this, and none after.

A longer election timeout would have been simpler, but the library uses the same value to refuse pre-votes, so one slow follower would delay every failover.
Writing term and vote in one sync would save a third. It needs the vote on disk before the library has compared the logs, and after a crash that vote
would be granted to a stale candidate.

## Load on slow disks

With 2 s per fsync on every node, a few uploads waited until the disks recovered, and so did allowance requests. A leader kept two entries in flight, so a commit took up to three fsyncs,
and a read waited for that commit. That exceeds the 5 s of a call, and the 2 s in which shard 0 must confirm the key ring before garbage is rejected. An entry now waits at most 200 ms for
those in flight, and reads then use a read index.

At peak load that still broke P2, for lack of credit. Single runs of 50 s on five cores of a shared 32-core machine, generator included:

| Build | Load | Upload p99 / max, s | Read p99, s | Allowance p99, s | Checks |
|---|---|--:|--:|--:|---|
| Before | 3,000/s, 1 to 3 copies, four gateways | 11.8 / 78.0 | 29.1 | 76.1 | Passed |
| Entries and reads | The same | 15.9 / 26.4 | 0.28 | 7.2 | Passed |
| Entries and reads | 60,000/s, 5 to 40 copies, two gateways | 29.8 / 47.7 | 1.0 | 12.1 | Late receipts |
| Renewed credit too | The same | 10.8 / 14.0 | 1.05 | 11.4 | Passed |

A commit frees a window all at once, just after the next fsync has begun. What is sent then waits for two whole fsyncs after its wait for credit, so its upload times out and the phone
pays again elsewhere. Receipts a second in the simulation, from one overloaded shard behind four gateways:

| Credit | Commits of 2 s | Of 0.6 s | Shard of 2,000/s after one stall | Link of 3,800/s after one stall |
|---|--:|--:|--:|--:|
| Base credit proportional to the round trip, as before | 560 to 1,060 | 2,800 | 1,800 to 2,100 | 3,800 |
| Proportional to its square (tried only there) | 0 to 730 | 4,000 | 800 to 1,600 | 360 to 820 |
| Renewed every 300 ms, for twice the fsync that replicas report | 5,900 | 6,000, all that was offered | 1,900 to 2,100 | 3,800 |

A round trip alone cannot tell a slow fsync from a queue, so every rule that helped the first flooded the second. A shard that has slow fsyncs and also
decides under 5,120 payments a second still wastes work: one of 3,000 gave 1,500 to 2,900 receipts. Disks with a capped bandwidth were not measured again.

## The key ring from any node

The first design adopted a node's copy with its document version, as for the topology. That version is not signed: a stolen node could attach a
huge one to the current ring, and the gateway would never see another revocation. The gateway keeps the last version that shard 0 gave it.

## Repeated with the longer dispatch period

`slow-node.json` on a shared 32-core machine, with the servers on four cores: 60,000 uploads/s, half in datagrams, 60,000 wallets, faults of 7 s from the 35th second, and no datagram loss.
In three runs no upload waited over 1.25 s, and no read over 1.42 s. A second without a fault has a p99 of about 155 ms.

| Fault | p99 of the first second, ms | Second | Third | Worst later second |
|---|---|---|---|---|
| `isolate` | 788 to 1,089 | 156 to 283 | 215 to 264 | 238 |
| `delay` | 631 to 803 | 752 to 864 | 158 to 188 | 210 |
| `slow_disk` | 155 | 215 to 220 | 155 | 172 |
| `stutter` | 422 to 433 | 407 to 528 | 154 to 160 | 168 |

Two earlier runs missed the limit of 2 s, with waits of up to 3.8 and 3.4 s. They lost 0.5% of the datagrams each way, so probably one was lost twice. Their first fault also came in the fifth
second, on nodes that had no CPU to warm up; one had a p99 of 545 ms in that fault's sixth second, and up to 572 ms before it.

## Twenty minutes without a fault

One run each, with three nodes on a shared 32-core machine. Refused uploads return, so the overload grew throughout; those two runs were stopped without draining it, and so without the checks.

| Load | Cores | Changes of leader |
|---|---|---|
| 60,000 uploads/s with 5 to 40 copies, before the changes under "Load on slow disks"; p99 141 ms, all checks passed | Three, for the nodes and two gateways | None in 20 minutes |
| 48,000 uploads/s, of which the gateway decided 18,700 | One for the gateway, one for the nodes | None in 20 minutes. The longest pause of a node was 268 ms. |
| 18,000 first copies/s, of which about 9,500 settled | One for all four servers | **One election and its return** in 11 minutes |

In the last run a node answered nobody for about 1.1 s. We did not find out why: logging pauses afterwards showed none over 0.19 s, but the shared core stretched that one fourfold.
The election timeout stays, because a longer one would delay every failover.

## Injecting a slow disk

`LD_PRELOAD` needs a C compiler, and a FUSE or device-mapper delay needs root. A Java agent patches `FileChannel.force` instead. It misses RocksDB's
native syncs, which only snapshots wait for.
