# Clocks that step together

In 0.5.0 a shard's time was the maximum of what a majority of its clocks had reported. All servers share a time source, so that
protects against one bad machine only. With the nodes' clocks 15 days ahead for 4 s, valid payments were `expired` for good, and the shard's
time stayed 15 days ahead. A backup follower whose clock was a day ahead for 2 s reported a lag of -85,962 s, also after a restart.

A step and a long outage look the same to a process that has just started. The options differ in which of the two they assume.
Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Limit only the expiry time | Receipts, allowances and deny lists issued during a step keep future dates. Phones take a verified receipt as a lower bound of the time. |
| Limit the shard time itself | After an ordinary outage every new allowance is short by the gap, and confirming a gap longer than its life expires it at once. A test cluster stopped overnight would need an operator. |
| Refuse allowances while there is a gap | Turns a wrong clock into an outage. |
| Cap each node's clock by uptime, and keep a second, confirmed time for expiry | Chosen. The cap decides whenever the machine has stayed up. Otherwise the shard time trusts the wall clock, and only what cannot be undone waits. |

- Uptime comes from `/proc/uptime` with the boot id, so restarting a process during a step loses nothing, and suspension counts.
- The cap needs no operator command of its own: it rises to the shard's time, which `confirm-time` sets. The same rule repairs a machine that
  boots with its clock behind.
- A gap of over 10 minutes is not approached at all. At 5%, clocks that stay a year ahead for a day would otherwise expire payments 72 minutes early.
- Cloned virtual machines can share a boot id and differ in uptime, so an interval of over 2 s counts only as far as the wall clock agrees.
- An added shard has no history that would expose a step, and kept a time that was 8 days behind. The first fix took the confirmed time of its leader's
  other shards as a minimum. That missed a leader without any, a node in its first second, and clocks that were ahead. It also applied to existing shards
  at their upgrade, so one that 0.5.0 had left ahead could have expired the others' payments. The first leader now asks shard 0, and trusts the
  clocks only if that has no answer within 15 s.
- What remains: if a majority boots with clocks ahead, records from that interval keep future dates.

Other uses of a wall clock: the follower's lag is now monotonic, and its saved time, a base's time and a new key's start come from the
ledger. Micrometer rotates a timer's maximum by wall time, so its registry has a monotonic clock.

## A dead gateway's hold on expiry

One dead gateway held expiry for an hour. A shard cannot tell it from one that is cut off and answers `pending`, so any shorter hold gives something up.

| Option | Result |
|---|---|
| No hold after a report without a backlog | A short partition expires a delivered payment. |
| A short hold after such a report | The gateway spools during an outage of the shard, and then dies: its last report is still the idle one. That is the case that the hour exists for. |
| A short hold if it also went silent while the shard was available | Chosen, with 45 s. The set of such gateways is replicated, or each election would bring the hour back. |

A gateway that fails together with a leader still costs the hour.

With one shard for each node, a node leads one shard, so merging a gateway's reports for each node would save no frame. Idle gateways report less often instead.
By calculation, a leader gets 10 reports a second from 30 gateways and 12 from 120, against 30 and 120. Expiry lags by up to 3 and 10 s more.
