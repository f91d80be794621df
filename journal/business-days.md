# Business days

## Problem

A bank pays its merchants once a day, for exactly the events up to a cut-off in its own zone. It had only statements by calendar day, one wallet at a time.

## The close

| Option | Why not |
|---|---|
| Take the snapshot at the cut-off | Someone must be awake at that second, nodes keep only 4 snapshots, and a failure loses the day's boundary |
| Keep running totals for each merchant | Work on the apply thread for each payment, or a wider batch between shards |
| Select events by time whenever a report is made | After a correction of the clocks, two reports of one day could differ, or an event be in two days |
| Find the cut-off's position in each shard's feed once, and store it (chosen) | A report must read the day's events |

An event holds both sides of its movement, so any cursor conserves money, and the boundary needs no snapshot. The report takes one afterwards,
and subtracts the later events for each closing balance. The gateway sums pages of the feed by wallet, which spares the client each event's JSON and
keeps the nodes' part a sequential read.

## Payouts

The first design wrote a file for `import-payouts`. A reference such as `+254...` gets an apostrophe in every CSV file that a spreadsheet may open, and would
then name no wallet. So `day pay` withdraws by id, and prints its list.

The net amount can exceed the balance, as after a refund between the cut-off and the payout. A refusal would be final, so the payout is capped.
The next day's net deducts that refund again, and the difference stays in the wallet; `--sweep` pays the closing balance and so carries it forward.
Sweeping is not the default, because a merchant's wallet may also hold her own deposits.

## camt.053

Prowide's `pw-iso20022` is the maintained Java model. It adds 61 MB to the distribution, so only the command has it, not the servers, and there is no
endpoint for it. It ships no schema; the output was validated with `xmllint` against `camt.053.001.08.xsd`, which is not in the repository.
Adding it changed which `commons-lang3` the command's `lib` directory got, and every node failed to start. That version is now pinned.
