# Saturated links between nodes caused repeated elections

`thin_links_cause_elections`. The model that checked the leader's watchdog found it, on 0.6.0 too. With 10,000 bytes a second between all nodes, one upload of 1,000 payments settled after 42 s and 8 elections.

**Causes.**

1. A node reported the progress of a large request only for each complete TLS record of 16 KiB. The sender took it for silent, closed the connection after 2 s, and began again.
2. An append times out after 3 s, and is sent again behind its first copy.
3. A heartbeat waits behind up to 16 KiB, or for the handshake of the second connection.
4. A leader that applies no entry for 5 s steps down, and its successor has the same links.

**First fix.** Cause 1: any bytes that arrive now count as progress. `SlowLinkTest` fails without the fix. With it, one run of the case took 19 s and 3 elections; the runs vary widely. **Cost:** at most one more pong each 100 ms while a record is incomplete.

**Dropped attempt.** For cause 2, an append's timeout restarted whenever the follower reported progress on it or on an earlier request. One run each, on an overloaded machine, with the first fix included:

| Load and limit | Before | With the attempt |
|---|---|---|
| 1,000 payments at once, 10,000 B/s | 42 s, 8 elections | 33 s, 5 elections |
| 400 payments/s for 10 s, 25,000 B/s | 37 s, 4 elections | 49 s, 3 elections |
| The same, with only the leader's links limited | 17 s, 1 election | 11 s, 2 elections |

The elections remained, the 30 s were still missed, and the resent appends are what makes a leader with thin links of its own stall and step down, so the attempt could have kept such a leader.

**Second fix.** Only a leader's links carry the load, so one election is needed to tell its own thin links from everybody's. A replica that has seen the group stall for 2 s knows that this has been tried.
If it leads within the next minute, its stall timeout and its appends' timeouts grow by the time that their unanswered bytes need at 8 kB/s, up to 30 s, and it does not hand over to the preferred leader meanwhile.
The first leader behaves as before, and bytes that one follower has acknowledged excuse nothing, so a blocked disk is still left after 5 s. For cause 3, the second connection opens in advance, and is used from 4 KiB.

| Build, one run each on a busy machine | Seconds, elections |
|---|---|
| Before, with the first fix | 21 and 3; 9 and 2. The case times only the last payment, which it uploads again by itself. |
| Longer timeouts only | 6 and 2: a heartbeat waited for a handshake |
| Also the second connection; a stall counted from 4 s | 25 and 2; 22 and 1. Both leaders also tried to hand over behind their appends. |
| As described | 19, 20 and 20, each with 1 |

**Tests.** `TransmissionAllowanceTest`, and the regression script, by name.

**Cost and limit.** Two leaders in a row with thin links of their own keep the shard slow for a minute. No design meets 30 s once the payments need longer than that to reach a second disk.
