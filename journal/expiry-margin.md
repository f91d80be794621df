# Expiry with a margin

## Problem

In 0.7.0 one instant, `upload_deadline`, was both the promise to phones and the moment of enforcement. An `expired` verdict is not recorded, so a shard
could not issue one while a timely copy might exist anywhere. Each gateway therefore dated every packet in each shard's time, inferred from its own pauses
how long bytes had lain in a socket, and reported its oldest packet to every shard each second.

- A process cannot know when bytes reached its socket. Three known issues (a burst, short pauses, one pause) expired timely payments, and a fourth settled late ones.
- One silent gateway stopped the return of all escrow, without a timeout, and late packets got no verdict meanwhile.
- After a power failure, expiry lagged until an operator ran `confirm-time`.

All of it protected seconds at the end of a grace period of seven days.

## Decision

The deadline stays the promise. A shard enforces it one margin later, 24 hours by default, and measures the margin in its leaders' monotonic time.
`docs/concepts/ledger.md` has the rule. What is given up: a gateway that is cut off for longer than the margin gets `expired` for its spool.
That reverses the fix of `pending_expires_while_gateway_is_cut_off` beyond 24 hours. An alert fires after one, and `offpay expiry stop` suspends the rule.

### The form of the rule

The proposal was `expiry = max(expiry, min(shard_time - margin, expiry + 1.1 * elapsed))`. It equals the rule that was built in the steady state, but has two faults,
both found on paper:

| Case | Proposal | With a cursor, and `expiry = max(expiry, cursor - margin)` |
|---|---|---|
| An outage soon after an upgrade, a founding or a raise of the margin | The expiry time is then less than a margin behind, and moves on as soon as the wall clock allows. An hour after the upgrade, a packet from a long outage gets 55 minutes. | The cursor stood still, so it gets the whole margin. |
| The margin is lowered from 24 hours to 10 s, as every test does | The difference closes at 10%, in ten days. | It applies at once. |

The 10% are counted with a remainder. Under load, entries are 5 ms apart, and 10% of that is 0 in whole milliseconds.

`leader_elapsed` is measured where the entry is proposed, not where its time is read. The first draft read it with the time, which also happens for batches of reads
that propose nothing; their share of the time would have been lost.

### How a shard learns the margin

| Option | Result |
|---|---|
| In each allowance's terms | Wallets would know their own return date for good. But the terms are signed, and released phones refuse trailing bytes. A bank also could not raise the margin in an incident. |
| In each entry's header, from the leader's copy of the policy | Stateless. But a leader with an outdated policy would lower the margin, which moves the expiry time at once and for good. |
| A command with the policy's version, issued by a leader that knows a later one | Chosen. |

### What stayed, against the plan

The plan was to delete `NodeClock`, `BootClock`, `TimeLowerBound`, `InheritedTime`, `Timekeeper` and `ClockState` too, and to derive the confirmed time from `leader_elapsed`.
They do not serve expiry any longer, but they keep receipts from carrying future dates (`clock-steps.md`). Each replacement broke that, on paper:

| Replacement | Counterexample |
|---|---|
| A cap on forward steps in memory only | A restart during a step of the clocks takes the wrong time. `ClockStepTest` covers that case. |
| A confirmed time that also gains 10% | Machines boot with clocks a year ahead, which are corrected after 10 hours. The confirmed time is then an hour ahead, and the shard time cannot be below it. Receipts carry future dates, and signed requests are refused, for 20 hours. The deny list drops entries early. |
| A confirmed time that gains 0.01%, without the nodes' lower bound | It loses about 2 s at each election and regains 9 s a day. |

`ClockState` and the old hold are also needed to replay logs of formats 3 to 5. Only the part of the lower bound that came from gateways went. So after all nodes
reboot, the confirmed time now lags until `offpay expiry advance` even if a gateway kept running. That only prolongs entries of the deny list and a restore's periods.

### The upgrade

- A leader of 0.8.0 advances no expiry in format 5. At the first entry of format 6 the cursor starts at the expiry time, which the hold had kept before every undecided packet.
- A node answers the reports of 0.7.0's gateways, which would otherwise count its shards as unreachable, and still lists its packet copies for them.
- The flag with which a gateway accepted `WITHHELD` also enabled `DEFERRED`. New gateways set another, so a node of 0.7.0 sends them neither.
- The reports had also kept an idle gateway's routes current, and fed `unreachable_shards`. A trivial query at the same interval does that now.

A wrong guess: that a spool file's age could stand in for its packets' time of receipt without effect. The copy of a hang-up to a node then began up to 150 ms later,
and the simulation of a gateway that dies after 1 s left 1,904 of 6,000 payments undecided. The copier's delay went from 500 to 350 ms.

## Lines

| Main source | Added | Removed |
|---|--:|--:|
| Gateway | 322 | 1,459 |
| Node | 181 | 234 |
| Ledger, its API and client | 333 | 136 |
| Policy and the operator's commands | 378 | 117 |
| Total | 1,214 | 1,946 |

Tests lost a net 829. Nine classes are gone: `ArrivalTimeEstimator`, `BacklogReporter`, `ShardTimes`, `ShardTimeConverter`, `NodeTimeReader`, `PipeliningTimer`,
`AdmissionTimer`, `CopiedPacket` and `GatewayBacklogs`. The estimate had been a net 1,500. The clock classes that stayed are about 600 of the difference, and the commands to stop expiry the rest.

## The checkers

| | Before | Now |
|---|---|---|
| A settlement | Not if first sent 2 s after the deadline | Not if its receipt is dated 2 s after the margin |
| `expired`, or a release | Not before the deadline | Not before the margin ends |
| A late packet | Could wait while any gateway was down (`expiry_hold`), and had no bound on its decision | The same 30 s as any other |
| Exemptions | `gateway_pause`, `expiry_hold` | `expiry_lag`, bounded by the faults of the shard's nodes; `margin_exceeded`, only if the packet's holders were down for the margin |

The ledger's simulation asserts the exact expiry time after every entry. The gateway's had checked the reports; its bound of 30 s on every stored packet remains.
