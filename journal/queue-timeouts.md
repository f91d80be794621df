# Flow control by one budget and queue timeouts

## Problem

In 0.5.0 quotas, penalties, a junk rule, refusal delays, a saturation count and a class inferred from age judged load beside credit
([flow-control.md](flow-control.md)). Goodput under overload was 79 to 88%, reads waited for seconds, and receipts on slow disks came late.

## Decisions

- **Queues drop by waiting time**, as CoDel does. Refusing on arrival was rejected on paper: the gateway would not yet know that the client has disconnected.
- **No `pending` under overload.** It promises a receipt to a phone that can be refused on its return. A gateway that has not yet refused anything
  still promises: with 30 gateways, 2 s commits and an election 10 s into the overload, the simulation had receipts after 38 to 61 s.
- **A copy's signature is verified again.** Asking the shard first was rejected on paper. Half of the copies arrive before the payment is recorded, so
  it would save under 10%, and add a round trip to each new payment.
- **No junk rule.** Beside 64 junk connections the honest p99 was 195, 242 and 289 ms, against 241, 254 and 265 in 0.5.0.

## What the simulation found

| Fault | Fix |
|---|---|
| One cursor booked retries in bursts: 49 to 64% of capacity while a backlog drained | Slots of 100 ms. Those alone gave 65 to 77% behind a slow shard, whose refusals come in bursts, so a slot also takes the rest of its second. |
| Quick answers to copies inflated credit until commits took 2 s | Only the oldest call's response counts |
| Base credit proportional to the round trip, meant for slow disks, gave a starved shard commits of 9 s | The part of the round trip that the factor may have caused does not raise it |

## Measurements

A dedicated 32-core machine with AVX2. One node and one gateway share two cores; first copies, rates up to the last verdict. The builds also differ in their cryptography.

| Build, load | Near capacity, uploads/s | About 2x | 5x | 10x | Reads' p99 at 10x, ms |
|---|--:|--:|--:|--:|--:|
| 0.5.0, about 900,000 uploads | 26,800 to 27,700 | 28,000 to 28,800 | 27,400 to 29,600 | 25,400; 30,200 | 3,461; 4,043 |
| Retries booked at 1.2x, the same | 39,900, all that was offered | 38,500 to 41,500 | 34,800 to 38,400 | 35,100 to 41,800 | 238 to 388 |
| Booked at 2x, about 2 million uploads | 48,000; 36,800 | 42,400; 38,100 | 42,600; 37,900 | 42,200; 36,000 | 229; 292 |

A third run of the last row exceeded its time limit. Booking at 1.2x left 3 to 5 s idle at the end of a backlog. The last two rows differ in length too, so they
do not isolate that factor. At 2x a request is repeated 2.5 times instead of 1.6, and overload raised the gateway's CPU per upload from 36 to 41 us in the faster run.
After 12 s at about twice capacity, p99 was below 250 ms again after 12, 20 and 20 s.

## Fewer refusals

A profile at 10x gave refusals about 12% of the servers' CPU: each costs 4.5% of an answer, and a request was refused 2.7 times. A small queueing model, with that cost and backlogs of
20 to 100 s, compared ways to choose `Retry-After`. Its goodput at 2x, 5x and 10x for the backlog of 40 s:

| Rule | Timeout under overload | Share of capacity |
|---|--:|---|
| Slots at twice the rate of answers, as before | 100 ms | 0.88, 0.87, 0.86 |
| Delay proportional to the backlog, with jitter | 100 ms | 0.90, 0.90, 0.83, but 0.70 for the longest backlog |
| Slots at 1.2 times the rate, which fill only the gap since the last refusal | 100 ms | 0.85, 0.67, 0.66 |
| Slots at 1.2 times a rate that includes the refusals' cost | 100 ms | 0.90, 0.88, 0.81 |
| **The same** | **300 ms** | 0.91, 0.88, 0.87 |
| The same | 500 ms | 0.90, 0.91, 0.90 |

500 ms would leave a datagram no time for its verdicts. In single real runs at 10x, the new rate alone took the refusals of a request from 2.7 to 2.1; the longer timeout showed no further gain.

Real runs with both, on a shared 32-core machine whose speed drifted by 20%. A node and a gateway share two pinned cores, and get 1.1 to 1.8 million first copies. Each column is one round:

| Offered/s | Uploads/s | | | Reads' p99, ms | Allowances' p99, ms |
|---|--:|--:|--:|--:|--:|
| 47,000 in the first round, then 37,000 | 36,900 | 36,800 | 36,800 | 96 to 128 | 135 to 175 |
| 90,000 | 35,100 | 40,500 | 43,200 | 191 to 262 | 240 to 326 |
| 225,000 | 37,000 | 36,100 | 42,400 | 192 to 283 | 249 to 380 |
| 450,000 | 34,800 | 43,300 | 45,100 | 215 to 362 | 272 to 417 |

37,000 a second already had a p99 of 1.2 s, and every overload run reached 94% of that rate. Those two runs left a tenth of the CPU idle. Against the 41,000 and 41,900
that all of it would give, their rounds reached 88 to 108%. Calls on the bank's listener were not timed.
