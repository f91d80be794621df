# Leaders follow measured capacity

## Problem

At [full size](national-full-size.md), a lost site's shards spread four to two over the survivors of one copyset. The node with four saturated, and nearly every phone met it.
The cause is systematic: after a silent leader both followers time out together, and the lower node id wins the tie. The rules for [slow members](slow-members.md) see disks,
links and pauses, but not a lack of CPU, and need over 1.5 s. A returning node also cut its warm-up short after 50,000 payments *as a follower*, which run none of a leader's code.

## Options

| Option | Result |
|---|---|
| Followers verify and forward | Not built. It adds a hop, and relieves only cryptography, whereas statements were the largest cost of that node. |
| Equal numbers of leaders | Built, for shards whose preferred leader is away. Alone it ignores a slow machine. |
| Shed whenever work waits, and learn a limit | Rejected by reading. The backlog after an election, or one shard under junk, looks the same as a slow node. |
| A calibration job on every node | Rejected by reading. A short job is scheduled at once on a crowded core, and a long one costs CPU. |
| **Saturation triggers a move, and measured capacity must justify it** | Built |

## Measurements

Three nodes on one core each of a busy machine, 6 shards, 8,000 uploads/s of `national-peak`'s kind, one run each. An ordinary second's p99 was about 300 ms. Every run passed every check.
"Stutter" stops the process for 90 ms of every 100, which leaves it about a fourteenth of its speed. "Loops" puts 20 busy loops on its core.

| Capacity from | Fault | Handovers after, s | Worst seconds' p99, ms |
|---|---|---|---|
| Finished signing jobs | Loops | 1.05, 1.15 | 1,169 |
| | Stutter | 1.3, 1.3 | 1,982, 1,875 |
| All cryptography, with running jobs; a late timer counts as waiting | Loops | 0.31, 0.45 | 739, 591 |
| | Stutter | 0.60, 1.0 | 1,424, 1,494 |
| Finished signing jobs | Silent for 10 s, then started cold | Even 0.4 s after the elections | 1,657, 1,385; at its return 690 |

So a node at a tenth of its speed keeps each later second under 0.5 s, but a hard stutter still costs the first two seconds 1.5 s. The rules changed after these runs, as below.
With 12 shards and a dispatch period of 15 ms, where an ordinary second had about 200 ms:

| Rules | Fault | Handovers after, s | Worst seconds' p99, ms |
|---|---|---|---|
| Before the last correction | Stutter | 0.5 to 1.5 | 2,202, 1,943, 931 |
| | Loops | 0.3 to 1.2 | 919, 831; 1,264 and 1,120 at a premature return |
| | A cold start under `national-late`'s kind of load | Returns within 3 s of its warm-up | No second above 300 |
| Nearly final, beside a build on the same cores | Loops | 0.2 to 2.4 | 1,127, 1,577, 1,120 |
| Final | Loops | 0.3 to 1.4 | 799, 487 |

## What failed

- **Timing only the signatures.** They seemed ideal, because no sender can change their cost. But signing is the last stage, so a starved node finished none for 1.2 s, and its estimate even rose.
- **A threshold of 100 ms of waiting.** The gateways' credit keeps a call near 200 ms in all, so by reading, a saturated node's queue may never reach it. It is 60 ms, or threads that are 90% busy.
- **One margin of 15%.** Two survivors on one core each went from 4 and 2 leaders to 2 and 4, and once to 5 and 1. A saturation under 1 s, or one on both sides, now needs a factor of 2.
- **The nominal speed for a node without work.** Where the real speed was a tenth of it, the others shed everything to whichever node had just lost its leaders, and one led 127 of 128 shards. A node now keeps its measurement for about a minute.
- **That average as a healthy node's report.** With three nodes on the same four cores and 128 shards, the first to saturate compared its present with the others' past. Runs had 223 to 595 transfers, of all causes, where 0.7.0 had 262 to 425. A report is now the lower of both estimates; one later run on five cores had 53 transfers.
- **Returning leaders at equal pressure during the backoff.** A node under the loops got two back after 6 s. It now needs half the pressure, and an unanswered poll no longer counts as release 0.7.0. Which of the two had caused it was not traced.

## Forgeries aimed at one shard

One run with all processes on five busy cores and no warm-up: 6,000 forgeries a second for one payer, beside 1,000 valid payments a second on 12 shards. The valid ones' worst second had a p99 of 880 ms, and 90 ms without the forgeries.
There were 20 transfers of leadership, before the last two corrections above. So **forgeries that saturate a machine can still move leaders.** Their cost was not compared with 0.7.0's.

## What remains

- Nothing here has run on nodes with several cores of their own under a fault, or at full size.
- A hard stutter still takes p99 above 1 s for two seconds. The last leader moves late, because a lightly loaded successor measures a low speed.
- A leader that is killed or wiped during `national-late` was not measured again.
- Shards count equally, so a hot or an empty one is misjudged.
- A node that stays slow gets a leader on trial, at intervals that double to 160 s, if its estimate has recovered by then.
