# The window of a bulk transfer

**Decision:** one downloader for snapshots and backups, whose window follows the measured delay, as in FAST TCP.

## Problem

A snapshot download kept four chunks of 256 KiB in flight, and a backup one of 1 MiB. Both therefore moved 1 MiB in a round trip on any link,
and waited one more round trip for each file. A shard move failed after 30 minutes, which at 150 ms is 12 GiB.

## Options

| Option | Result |
|---|---|
| A larger fixed window | Not built. The chunks share a connection with appends and heartbeats: 32 MiB on a link of 10 MB/s queues them for 3 s, and 0.6 s of silence fails calls. |
| A connection of its own | Not built. It moves the queue from the socket to the link's router, where other connections wait too. |
| One more chunk for each fast response, one fewer for each slow one | Not built. Doubling overshoots by a whole round trip, and the following slow responses then empty the window. |
| **Rate times (shortest round trip + 50 ms)** | `TransferWindowTest` runs it over a simulated link, at 1 to 400 ms and 1 to 2,500 ms for a chunk. The link is over 70% busy, and the queue stays under 100 ms plus one chunk. |

## Measurement

One shard of 280 MiB, behind a Python proxy that adds a round trip of 150 ms and no rate limit. One run each, on a machine that was busy with builds.
The times are those of the whole commands, with the start of their JVMs.

| MiB/s | 0.7.0 | With the window |
|---|--:|--:|
| `backup create` | 5.0 | 26.3 |
| Replacing a node's disk | 5.2 | 32.0 |

At this size the fixed costs are a large part of the 9 to 11 s, so these figures are not the sustained rate, which has not been measured.

[Later](shared-segments.md), the follower's log got the same window, and the fixed timeout of a snapshot's installation went.

## What remains

- A move takes any change of its replica's status for progress, so a download that fails and restarts for ever may never time it out.
- A download that starts while another has filled the queue takes that delay for the path's, and adds its own 50 ms.
