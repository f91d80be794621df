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

## Timing

One rough run: one node with 3 shards, one gateway and the command shared 3 cores of a busy machine. The ledger had 1,022,001 wallets, and
the day 6.1 million events, of which 3.9 million were payments to 5,000 merchants, the largest with 1.4 million.

| Step | Time |
|---|---|
| `import-wallets` of 1 million funded wallets, with account events and actors | 52 and 54 s |
| 100,000 transfers by reference, in batches of 2,500 | 4.6 and 4.8 s |
| `day close` | 2.7 s, with the command's start |
| `day report` | 45 s |
| The same with `--camt053`: 5,235 files, 5.6 GB | 220 s |
| `day pay` | 52 s |
| `feed read` of 300,000 events, without and with references | 8.2 and 10.1 s |

The report and the payout each read the whole day, so 100 million events would take over 10 minutes at this rate. Shards could be summed
in parallel; the client now asks for one page at a time.

## Payouts after a restore

A restored balance includes each payout that the restore lost. The first guard held only the days that ended before the restore, and only for the
recovery period, so a sweep of the next day paid the same money again. So did a sweep while the repeated payout was still open for lack of funds, and a
later day's net, in which lost sales settle again.

The ledger cannot know what it has lost, and a record of payouts on the operator's disk may be lost with the cluster. So `day pay` now waits for a
statement from the bank, which `day repeat-payouts` makes once it has sent the saved lists. The statement names the restore, and never times out.
Open debits are not subtracted from a payout but hold it, because the amount under a day's reference must not depend on the order of repetitions.
