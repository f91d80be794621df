# Continuous backup

A restore in 0.4.0 lost every receipt since the backup, and then reused what phones still held: key ids, serials, wallet ids and feed
positions. A seller's phone showed 86.00 settled while the bank held 9.00, and nothing noticed. Only the chosen options were built.

## Where the log comes from

| Option | Verdict |
|---|---|
| A Raft learner | The leader would track it and defer snapshots for it. Every change of membership would have to carry it. |
| The ledger feed | It lacks registrations, keys and policy, and a stopped consumer holds back retention. |
| **The follower polls the leader's log every 200 ms** | Nodes keep no state for it. It pays with a new base when it falls behind compaction. |

Each poll takes a read index. So the lag needs only the follower's clock: a poll that reaches the commit index has saved everything that was
acknowledged before it was sent. Each poll also repeats the last saved entry, which detects a log that a recovery override has changed.

A flipped bit in the last record looks like a torn write. The `progress` file therefore records the last durable index, and the name of a
segment holds the start of its gapless run, so a missing file cannot pass for a gap.

## A consistent point

| Option | Verdict |
|---|---|
| The latest snapshot cut in all logs | The follower would have to cut every few seconds, and each cut flushes the dirty allowances on all replicas. |
| One time for all shards | Shards' clocks differ, so a transfer could be applied without its payment. |
| Compute the cut from the entries alone | A batch is also sealed at 4,096 payees, which no entry shows. |
| **Replay all shards together, and let an entry wait for its cause** | Gives the latest consistent state and undoes nothing. All shards must fit in one process. |

The first rule for a transfer was "its source has sealed that sequence". A concurrent change let sealed but unsent batches take further credits,
which made the rule create money. The property test over 200 random truncations still passed; reading the change found it. The rule now
also requires the previous batch's acknowledgement, and a directed test covers it.

At first a guarantee payout did not wait, because its command named neither payer nor serial. If only the payout survived, the payment
could also settle. `CompensateClaim`, which no release has stored, now names both, and waits until that serial is decided or retired, the
condition that the gateway checked. Waiting for the payment's id would never end for a serial conflict: the shard records the other payment, keeps
only some evidence, and need not have seen the claimed one. The `Compensate` of a 0.4.0 gateway keeps its format and does not wait, so the
upgrade starts the follower after the gateways.

## What the old cluster may have issued

| Item | Choice | Rejected |
|---|---|---|
| Keys | The ring is saved in `offline/` before each change. A restore also rotates with ids 100 higher, so an outdated copy reuses no id. | Trusting the copy alone: an operator may forget to return it to storage. |
| Serials | One floor for each shard, the time in microseconds. | Adding a constant to every account misses lost wallets, and two restores of one backup would collide. |
| Wallet ids | `add-shards` saves the count and all ids in `offline/`. | The count alone: a wallet registered between the backup and `add-shards` would move. |

## The epoch

A new relay message would end contacts with relays of 0.4.0, and would need a new record in four stores. As a certificate of an impossible key, the
epoch uses all that exists. The first encoding gave every epoch key id 0. The web wallet keeps one certificate for each id, so it would have ignored a second restore.

Time alone cannot tell the two clusters' verdicts apart, since most rejections have none. The new signing key does. Shards end at different times, so some
receipts in doubt have survived, and the bank repeats the same bytes. Refusing them everywhere would keep their payments pending forever, so a phone
takes them from a gateway only. Cutting all shards at one time would avoid that rule, but would discard saved receipts.

Offline, nobody can tell a lost allowance from a surviving one. Suspending all of them would stop trade in a region without coverage, so
sellers keep accepting, and keep the bank's signature on the allowance as evidence for a claim.

## Cost

The release measurement, at 60,000 first copies/s: without and with a follower, server CPU per payment was 60.4 and 61.5, 61.3 and 73.0, and
66.3 and 69.1 us, with lags of 0.59, 0.96 and 0.66 s. We attribute the second pair to a busy host, but did not verify that.

`tools/measure-backup workloads/first-copies-small.json`: 1.2 million first copies offered at 60,000/s, 3 nodes and 2 gateways. Other work kept the
load average of the 32 cores between 50 and 140.

| Pair | Server CPU per payment without, us | With | Uploads/s with | Largest lag, s | `verify`, s |
|---|--:|--:|--:|--:|--:|
| 1 | 67.6 | 67.1 | 59,800 | 0.97 | 7 |
| 2 | 60.3 | 57.2 | 51,700 | 2.48 | 19 |
| 3 | 51.3 | 69.9 | 55,900 | 2.12 | 12 |

Differences of -5% to +36% say nothing about an effect under 5%. So the cost was also measured on an idle cluster: three new followers each downloaded 49 MB
of log and 83 MB of base, for 1.24, 0.80 and 0.87 s of node CPU above idle. At 134 bytes a payment that is 0.8 to 1.3 us, about 2% of the servers' CPU. It assumes
that a byte of log costs as much as a byte of base, and the idle share is known only to about 0.2 s.
