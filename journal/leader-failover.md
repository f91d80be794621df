# Leader failover

## Problem

No client may wait over 2 s for a failed leader, and a busy two-core machine must not hold needless elections.
SOFAJRaft checks for a lost leader once per randomized election timeout, so detection takes from one to three timeouts:
a timeout short enough for the first goal is too short for the second. It does not notice a leader with a stalled disk
at all, because heartbeats continue.

## Decisions

- **Check often, time out late.** The timeout is 800 ms, and our timers check it every 100 to 200 ms. That
  narrows the random spread, so of two followers that time out together the higher node id waits 300 ms. It waits
  once per term: a candidate that can send but not receive would otherwise block it forever.
- **Judge a disk against the followers, not against a latency limit.** On a shared disk all replicas stall together, and a limit would
  move leadership in circles. The leader hands over only if, for 0.7 s, its log lacks what a follower has acknowledged.
- **For the state machine only a standstill counts.** A saturated leader does more work than its followers and always lags them.
- **Status and the periodic check avoid the library's lock**, which is held while a vote is synced. They read three private
  fields of `NodeImpl` by reflection; an upgrade that renames one fails at the first start.

The alternatives were rejected by reading the sources, not built.

## Measurements

One run each, real processes, 3 nodes, on a shared 32-core machine at a load average of 50 to 80.

| Fault on a leading node, 2,000 uploads/s | Kill | Pause | Partition | Wipe | Rollback |
|---|---|---|---|---|---|
| Upload p99 in that second, ms | 967 | 933 | 989 | 943 | 1,000 |

The longest wait of the run was 1.0 s. With three nodes and a gateway pinned together to two cores, 60 s at 5,000 uploads/s
(p99 309 ms) left every group in its first term. One-way partitions and stalled disks are tested in one process, untimed.

## Split votes

One of three leader kills at 60,000 uploads/s, on a machine that ran fault tests at the same time, made clients wait 2.3 s instead
of 1.1 s. Its logs were gone, but the time fits a split vote, after which the library waits another 0.8 to 1.6 s. In-process
failovers confirmed that split votes still occur: 2 of 600, which took 1.8 and 2.0 s.

A candidate's first election now times out after a quarter of that. Later ones keep the whole timeout, because a vote needs
two disk syncs, and with slow disks no short election would ever succeed. Then 5 of 600 failovers needed a second term, and took 1.1, 1.1,
1.2, 1.8 and 1.8 s. The last two were in a batch in which some single elections took 1.5 s.
