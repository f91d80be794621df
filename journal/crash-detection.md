# Shorter pauses at a crash, a return and a snapshot

All figures are from a 32-core machine that other work kept at a load average of 50 to 180, where an ordinary second had a
p99 of about 125 ms. Runs of both releases had single seconds over 250 ms with no fault in progress.

## A killed leader

Followers waited out the 800 ms election timeout although the leader's connections had closed. They now confirm that it
refuses a new connection, and start pre-votes 15 ms apart. A new leader was ready 34 and 88 ms after the close.

The library's public way to start an election, `TimeoutNow`, skips the pre-vote, so one follower's broken link could depose a
healthy leader. Expiring its private lease timestamp keeps the pre-vote. A shorter timeout was not tried: it would also
depose leaders that only pause.

Worst p99 of a second, in ms, at 2,000 uploads/s with two kills and one pause in each run, both releases side by side:

| | 0.4.0 | Now |
|---|---|---|
| Kill | 1,043; 1,038; 1,030; 1,066; 987; 1,073 | 270; 315; 508; 293; 369; 340 |
| Pause | 1,041; 1,047; 966 | 1,041; 928; 882 |
| The node's return, after each kill | 454; 513; 257; 356; 592; 347 | 292; 374; 199; 240; 330; 316 |

An earlier run at a load average of 160 had 639 ms at a kill and 1,141 ms at the pause.

## A returning node

The guess was that taking leadership back is slow because the ledger's code is cold. The logs showed two other causes:

- A follower sends no requests, so the node began its election with TLS handshakes. Its shard had no leader for 259 and
  387 ms. With connections opened beforehand, 84 and 94 ms.
- The larger spike came seconds before any transfer. Gateways sent verdict-cache lookups to the node as soon as its port was
  bound, and waited for its first handshake: 472 and 537 ms. A failed cache node now gets an empty probe first, and those
  seconds stayed under 230 ms.

A node also declines leadership until its warm-up has ended; that was not measured alone. With the later warm-up that
covers Raft, the longest wait through three stops and two returns of a rolling restart was 197 ms (one run), against 736 ms
before these changes (one run, at twice the rate, which also restarted gateways).

## A snapshot

A snapshot wrote every changed allowance on the apply thread. At 400,000 payers and 40,000 payments/s that paused it for a
median of 44 ms and at most 119 ms (39 snapshots). Writing them beforehand, 4,096 at a time from another thread, left a
median under 1 ms and at most 48 ms (29 snapshots).

## An idle node

A node with three replicas wakes about 350 times a second, and used 45 to 60 ms of CPU a second without its compiler, almost
all for heartbeats and timers. Aligning the timers would save an estimated quarter of the wake-ups, and was not built.
