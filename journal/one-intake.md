# One intake

## Problem

[At full size](national-full-size.md), one saturated leader made gateways that were a third idle close 2.4 million connections. Uploads were repeated 459 million times, settlement fell
from 656,000 to 110,000 a second after the arrivals had ended, and new phones starved old ones for 140 s. [In the fault campaign](bugs/campaign_late_verdicts.md), unbounded copy calls stalled a gateway's one I/O thread.

The causes were in the design. Each upload owned its packets, through four sender states and six storage states. A hang-up could not be refused, so only closing connections bounded those. Overload was one flag
for the whole gateway. A saturated shard's queue was served newest first.

## Decision

[The invariants](../docs/internals/flow-control.md#invariants) describe the result. These were the choices:

| Choice | Alternative | Why |
|---|---|---|
| Admit by the predicted wait: unsent payments divided by the shard's measured rate | The age of the oldest packet, up to 8 s | Age lags. At ten times the capacity, the queue holds 72 s of work when its head is 8 s old. The age remains as a backstop. |
| Count only payments without credit | All undecided ones | With 2 s commits, those in flight alone exceed any short limit. |
| A burst waits 4 s, and a lasting overload 0.25 s | Always 8 s | A packet that waits over 0.5 s is journaled and copied, and over 0.7 s its phone repeats it. A standing queue would make all packets pay that. |
| Admit after the opening; an unopened packet at its timeout counts as refused | Admit on arrival | The shard is sealed, so a promise before the opening would bypass the shard's limit. |
| The gateway remembers refused digests, and the limit grows with their age | A ticket that the phone returns | It needs nothing from released phones, and also saves the second opening and the second record. New phones return to the gateway that a shard's refusal came from. |
| One file series for each shard | One journal with mixed records | One unavailable shard would pin every segment. The format of 0.7.0 stays, so its spools need no migration. The price is an fsync for each shard in a group commit. |
| The journal is always replayed, and joins the entries in memory | Reference counts on its files | One mechanism serves slow shards, outages and restarts. |
| The spool keeps in memory what the disk refuses | A retry state in the intake | The intake needs no storage state. |
| Verify a sample while a shard is down, and everything after a forgery | Verify all | An outage of one shard in three would triple the cost of opening for the others. |

Apart from the first table of refusals and the overflow log's batches, which failed as described below, the alternatives were rejected by reasoning, and not built.

**What the limit costs.** A hang-up during an overload is now refused like any upload. It has no second copy and no 30 s bound, and it is discarded if the overflow log is full. The checkers count such cases as `unseen_refusal`.

**It is not shorter.** The change added 3,054 lines to the product and deleted 2,943. In `packets/` and `spool/`, `synchronized` fell from 37 to 6 and `volatile` from 20 to 4. The byte budget and `AcceptedConnection` are almost unchanged.

## Wrong guesses

- **The first table of refusals forgot the oldest.** It was direct-mapped, and a new refusal replaced an old one. At three times the capacity, 22 to 25% of the first ten seconds' payments were undecided 65 s later.
  With more slots that stay reserved for 30 s it was 3 to 4%, and with four ways under 1%.
- **Serving the overflow log last did not protect uploads.** They still waited for its running batch, and a simulated slow gateway had a p99 of 452 ms. Its batches are now 10 ms of measured time, and the p99 is below 250 ms.

## Measurements

A dedicated 32-core AMD EPYC machine ran the servers and the generator. The build has other changes too, among them 12 shards instead of 3, so no figure isolates this design.

### The dispatch period

In a storm the period is now as long as gives each node's write 64 payments, and at least 15 ms: 15 ms here instead of 60, and by calculation 30 ms at full size. `offpay bench --gateways 3` with `national-peak.json`:

| | Gateways, us an upload | Nodes | Total | p50, ms | p99 |
|---|--:|--:|--:|--:|--:|
| 01329ad1, three runs | 38.5, 40.3, 38.4 | 54.3, 54.6, 51.4 | 92.9, 94.9, 89.8 | 77, 78, 76 | 276, 261, 265 |
| 0.7.0, [median of an earlier comparison](verify-once.md#three-run-comparison) | 67.5 | 19.8 | 87.3 | 113 | 441 |
| ffa1e761, the same | 35.2 | 50.7 | 85.9 | 124 | 494 |

**The target, half of 0.7.0's median without more CPU, is missed:** the median is 0.68 of it, at 6% more CPU. The runs did not alternate, and 0.7.0's own total ranged from 80 to 97.
The period now explains about 16 ms of the 77. The rest was not divided up; the event loops' sleeps of 10 ms, verification and the commit are in it.

### A burst

`burst.json` with `--gateways 3 --cpus 0-7`, one run of 01329ad1, **passes** in 57 s. 235 payments needed `unseen_refusal`, and 0.7.0 had as many late receipts, so the pass may be due to the restated limit alone.
**The targets for speed are missed.** The best five seconds settled 124,000 a second, at which the backlog needs 39 s, so the drain took 1.5 times that. The first 25 s averaged 57,000.

The servers used 462 s of CPU, which is all that eight cores have in 57 s. At the best rate a payment costs 64 us, so half of 0.7.0's 41 s is out of reach even without refusals. About a third of the CPU goes to the overload itself.
A smaller burst on three shared cores showed 5.3 refused attempts for each phone, most with a `Retry-After` below 20 s although the backlog lasted 45 s. Two likely causes were not separated: a gateway and each shard book their returns independently, each at
1.2 times the capacity, and a phone that one gateway refuses tries the others at once. The overflow log also makes work twice: there were 1.17 signatures for each payment.

### Lasting overload

`run_overload.py --capacity 12000` on 959a9001, one run each, side by side, with five servers on two cores, 10% hang-ups and two gateway faults. The best five seconds settled 7,900 a second, so the real factors were half again as high.

| Offered | Settled each second under that load | Best five seconds | Reads' p99 | The benchmark's checks |
|---|--:|--:|--:|---|
| 24,000/s for 30 s | 4,500 to 5,800 | 7,500 | 3.6 s | **Failed** check 7. Seven other listed violations were not examined. |
| 60,000/s for 20 s | 1,800 to 4,000 | 7,900 | 28 s | 357 late receipts, which that script tolerates. An overflow log was full. |
| 120,000/s for 10 s | | | | Not finished within 340 s. An overflow log was full. |

The history check was cut off by the same time limit. **The targets are missed:** settlement held 60 to 77% of its best rate at three times the capacity, and 23 to 51% at eight times. Reading a request and refusing it takes the same two cores
as settling does. The simulation, which charges nothing for a refusal, keeps over 90% at factors 2, 5 and 10. Gateways and nodes on separate cores were not measured.

Check 7 failed because it waited only 30 s for the refused hang-ups. By then the phones had settled most packets of the overflow log elsewhere, so its replay found only 600 to 1,000 new payments a second. That wait was
stricter than the restated limit, and now continues while the logs shrink. The run was not repeated with that change.

### The fault campaign

One run each, on 72c486d3 and five shared cores. **Seed 3 passed both checkers.** Seed 2 gave no result: restarts took about 50 s, and the injector rolled back or wiped all three replicas of two shards
before any had recovered, so those shards waited for an operator. Its late verdicts are therefore not shown to be fixed.

### Known issues

One run each, on five shared cores at load averages near 80:

| Script | Result |
|---|---|
| `outage_stalls_starved_gateway` | Passed |
| `spooled_forgeries_delay_pending_payments` | Passed. The gateways rejected 93% of the forgeries, and the payments settled 5 s after the shard's return. |
| `hangups_from_many_addresses_close_gateway` | Passed, with 40 of 40 connections served |
| `late_receipts_under_overload` | **Still fails,** with 6 violations among a million uploads. It was not traced. A phone whose packet was admitted and answered as in progress can return to another gateway, which refuses it. |
