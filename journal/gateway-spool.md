# The spool and overload

A delivered packet may be delayed but never dropped, while a shard is down or the gateway has three times its capacity.

## Files

Each group commit writes one immutable file by rename. An append-only log saves an fsync, but needs torn-tail recovery
and rules for an open segment, and the spool is used only during outages. A replay that fails merges the files that
it read, which slows the growth of their number. The packets are stored sealed: a replay repeats their cryptography, but the
disk holds no payment in the clear and there is only one packet path.

## Cases that the first design missed

All were found by reasoning about the code, before it ran.

- Phones repeat a `pending` packet, and each repeat would be verified and spooled again. The gateway remembers spooled digests.
- A request mixes shards, so one dead shard would hold every request for 2 s. After one timeout, its packets are spooled at once.
- `retry` to a client that has hung up is a silent drop. A refusal now waits 200 ms, and the packets are spooled if the
  connection has closed by then.
- A replay could join an upload of the same packet and take its `pending`, which referred to the file being replayed,
  and then delete that file. A replay now accepts only a verdict from a task that it joins.
- Vert.x's `close()` waits until the client has read what is buffered, so evicting a stalled reader would free nothing.

## Refusals are not free

One gateway with 2 crypto threads and a 384 MiB heap (not pinned), 39,000 first copies/s for 30 s, then the drain; one run
each on a shared 32-core machine. Both passed every check. We expected a refusal to be negligible beside cryptography.
But the backlog is a minute of work, and clients brought all of it back every few seconds.

| Refusal | CPU in the first 30 s: crypto / event loops / GC | Gateway CPU per payment | Read p99 | Peak RSS | Drain |
|---|---|---|---|---|---|
| `retry` for each packet (27bbc9a) | 40 / 33 / 15 s | 257 us | 1,598 ms | 667 MiB | 10,700/s |
| 429 with a scheduled `Retry-After` (00cba83) | 54 / 19 / 2 s | 193 us | 122 ms | 563 MiB | 11,100/s |

At the 150-160 us that a crypto thread took per payment on that machine, two have a capacity of about 13,000/s.

## Two gaps in the replay

A test failed once because a restarted spool started its replay while it was still listing files, so its first window was not the oldest.
Nothing was lost. A test with 200 files and 100 restarts failed at once, and a partition now gets all recovered files together.

Replays through the shared cache had another cost, found by reading: only payments that reach a leader renew its hold on expiry. A window that
the caches answer renewed nothing, so after 5 s of them a later packet could expire. Nodes refuse an empty batch, and a new message would need
an upgrade order, so each window's first packet bypasses the caches instead. That costs one verification in about 1,600.
