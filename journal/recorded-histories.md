# Recorded histories of power losses, overload and an upgrade

All runs used development builds of 0.7.0, on four cores of a shared machine, mostly two or three runs at once. Servers therefore took 10 to 70 s to start, which lengthens
the excused outages. The Python client ran with `--payments-per-s 100`.

## Topology changes and power losses

SIGKILL keeps the page cache, so no earlier check on one machine could show a missing fsync. A device that drops writes needs root. `host_library.c` instead copies, at each fsync, the changed
range of the file or the listing of the directory, and a power loss rebuilds the data directory from those copies alone. It does not tear or reorder writes.

| `run_recovery.py` | Faults | Result |
|---|---|---|
| Seed 1: 54,852 settlements, all nodes replaced, one shard added | 29 power losses, 10 empty and 6 old disks, 8 blocked disks, 6 kills, 3 reboots | Passed. 1,666 cases needed `outage` (207 s in all), and none another excuse. One `topology remove` failed, named the unreachable node, and succeeded when repeated. |
| `Disk.SYSTEM` mutated to skip its `force` | The first power loss of all servers | **Failed**, as it must: the logs were empty, and no node became ready |
| Mutated to call `force` only one time in ten | The same | **Failed**, as it must: a snapshot did not balance, and a repeated request issued a second allowance |
| Seed 2 | | Stopped for lack of time after one node's replacement, without a check of its history |
| Seed 2 at `9e5fb55e`, with the second fsync: all nodes replaced, one shard added | 39 power losses, 12 empty and 8 old disks, 15 blocked disks, 4 kills, 5 reboots | Passed. 5,176 cases needed `outage`, and none another exemption. Seven topology commands failed, said what was unavailable, and succeeded when repeated. |
| Seed 3, same build | Two blocked disks | **Failed**: `status` exited with 0, but had returned 4 s after the 25 s of the block. The disks now stay blocked until it returns. It then exited with 1, having read the cluster 31 s into the block. That run was stopped there for lack of time. |

On a later build, seeds 2 and 3 ran to the end with `--payments-per-s 200`. Both failed only the check of the bank's time, which showed [a bug](bugs/blocked_disks_freeze_bank_time.md).

## Overload

`run_overload.py`, with 3 nodes and 2 gateways on two cores. They decided 8,943 payments/s on average, rising from 3,000 to 16,000 as the compiler caught up. The first definition of capacity,
the best 5 s, could not tell whether the load had saturated them.

| Load | Payments | Decided over 30 s after acceptance | Settled, though first sent over 2 s late | Excused by the benchmark |
|---|--:|---|--:|---|
| 10 times, before [unread refusals](bugs/late_receipts_under_overload.md) counted as hang-ups | 928,000 | About 29,000 hang-ups to running gateways, after up to 277 s | 36 | `refusal` 718,246, `gateway_loss` 6,717, `outage` 888 |
| 10 times | 928,000 | **36**, in four requests, after 34 to 35 s | 0 | `refusal` 690,169, `gateway_loss` 6,481, `outage` 1,769 |
| 5 times | 928,000 | 0 | **233**, by 2 to 4 s | `refusal` 699,727, `gateway_loss` 7,276, `outage` 1,034 |
| 2 times | 570,000 | **3**, after 31.7 s | 0 | `refusal` 371,227, `gateway_loss` 1,707 |

So all three later runs fail. In each, no accepted payment was lost without an excuse or wrongly expired, and all reads, snapshots and final balances were right. The counts of excuses are those of the checks'
[first version](strict-checks.md#corrections).

- The 36 were probably refused, and their client, on a starved core, disconnected without reading that, later than the 5 s for which a gateway watches. This was not traced.
- The 3 were accepted in one request by a gateway that had restarted with an empty disk. They were not traced.
- The 233 settled five minutes after their deadline, when the refused packets were replayed. Both gateways had restarted. That fits P3's documented limit; it was not traced either.
- The benchmark's own check 1 failed 28,000 to 49,000 times in each run, and its check 3 up to 4 times, for an `expired` on a fraudulent payment. Check 1 times a receipt from an attempt that a killed gateway may have lost, while the phone's later attempts are refused.

### With the capacity of the best 5 s

That was 12,235 payments/s, on a shared machine. Each row is one run of a different development build. The history check had `--overload`.

| Load | History check | Benchmark |
|---|---|---|
| 2 times | Passed | **Failed**: 65,000 late packets got no verdict, which showed [a livelock](bugs/withheld_retries_sustain_overload.md) |
| 2 times, after that fix | Passed | Only late receipts among the 20 listed of 8,059 violations; that version could hide others behind them |
| 10 times | Passed; its count of exemptions was stopped after 10 minutes | **Failed** check 7: [hang-ups were lost with a wiped gateway](bugs/overload_drops_delivered_packets.md), over 3 s after it had read them |
| 5 times, with builds on the servers' cores | **Failed**: 364 payments were decided late, some after 102 s | **Failed**: 25,931 violations of check 1 |

No payment settled late. Most of the 364 were sent in 24 requests to a gateway 2 s after its restart, while the other was down; their clients read no answer. They were not traced. The violations of the benchmark that were
listed are payments that were written to a gateway that had just been killed, and that expired because their repetitions were refused. So those runs did not pass.

### After tracing every attempt

A build that logged each attempt on both sides showed four causes: [packets that the benchmark had never sent](strict-checks.md#two-demands-that-no-gateway-can-meet) (they fit the 364), its rule for attempts to a killed gateway,
[hang-ups on one disk](bugs/hangup_backlog_lost_with_gateway.md), and [a lagging scheduler](bugs/overloaded_gateway_lags.md). These are all runs of the unpatched builds that followed, with `--capacity 12235` and seed 1,
on a machine whose other cores were overloaded. The history check was stopped once it had listed its violations, before it had counted its exemptions.

| Commit | Load | History check | Benchmark, apart from late receipts | Late receipts |
|---|---|---|---|--:|
| `1bfee21d` | 5 times | No violation | No violation | 15,983 |
| `1bfee21d` | 10 times | No violation | No violation | 15,189 |
| `59ad0bde` | 2 times | No violation | No violation | 6,005 |
| `59ad0bde` | 5 times | No violation | No violation | 19,280 |
| `59ad0bde` | 10 times | No violation | **312** of check 1 | 18,283 |

Those of the 312 that were read are attempts by waiting clients, to a gateway that lost its disk 3.65 s later; their payments expired or settled after 156 s. The benchmark allows 3 s, but a gateway may keep an unanswered upload
in memory for 4.5 s, so this fits `disk_loss_drops_unconfirmed_packets`. They were not traced. A build that answers after 2 s while overloaded passed the flow-control simulation and the benchmark at 10 times, once.
It was not adopted, because one run cannot tell it from the build that passed one of two.

## The fault campaign

Seed 3 did not finish: seven minutes after the cluster was healthy again, 11 uploads still waited. A heap dump showed that each `DatagramExchange` had measured a round trip of 38 to 60 s,
from which its timeouts double without a limit. That is the shipped client's class, which has since been fixed. On a later build, seeds 1 to 4 passed both checkers, with 112 faults.

On a91b3587, with four cores that a test run shared and a load average near 100, seed 1 passed and seed 2 failed: verdicts took up to 128 s, and the benchmark counted 60 other violations of check 1.
The servers reported each other unresponsive even before the first fault. It was not traced further.

Seed 2 failed again on 5e10436a, on four cores of its own that the servers nearly saturated: 371 verdicts were late, the longest upload took 60 s, 7 payments were decided after 97 to 116 s,
and 8 reads failed check 7. The history check found no other violation. The last two findings fit hang-ups that were lost with a wiped gateway, but were not traced.
On 4186fb5b and the same cores, the benchmark passed and 143 verdicts were late, so a regression is not excluded. Seeds 3 and 4 did not finish on these builds.
A later failure of seed 3 [was traced](bugs/campaign_late_verdicts.md).

## Features under faults

Seed 1 **failed**: 120 payments settled that were first sent 2 to 7 s after their deadline. Each had been withheld while a gateway was down, and settled when that gateway returned, 80 of them through it.
That fits P3's limit for a gateway that has not yet heard from the shard; it was not traced. Another 629 uploads waited over 30 s for a verdict, all of them late packets during such a hold, which led to the excuse
`expiry_hold`. Every other check passed, also for 480 `pending` packets whose gateway was wiped, and so did the restore. 16 cases needed `gateway_down`.

A later run, with both compilers and a restore without the old spools, failed only for 40 [late settlements at a gateway that had started during an outage](bugs/late_payment_settles_before_first_answer.md).

## The slow-node workload

Known bug 27. The runs that had missed the target of 2 s were repeated under their own conditions: `workloads/slow-node.json` with its 0.5% datagram loss and first fault at 5 s, 60,000 wallets and 60,000 uploads/s.
These runs had 50,000 payers, lasted 50 s, and had a fault of 7 s every 12 s. Unlike then, the generator shared the servers' four cores, and during the first two runs another, lightly loaded cluster did too.

All checks passed, but the target was missed again: the longest uploads took 13.5, 35.5 and 14.4 s, and the longest reads 4.7, 5.0 and 4.1 s. The worst seconds are those of the first fault, on cold servers,
with a p99 of up to 8.3 s. That build preceded the limit on datagram timeouts.

To find the cause, the same workload ran in three variants side by side on an otherwise idle machine with 32 AMD EPYC cores, the servers of each on four. There were six runs of a development build of 0.7.0;
the even ones had [the second fsync](bugs/override_resumes_truncated_log.md#damage-to-the-last-01-s). All checks passed.

| Generator | Datagram loss | Longest upload of each run, s | Worst p99.9, s | Longest read, s | Fallbacks to HTTPS |
|---|---|---|--:|--:|---|
| On other cores | None | 1.3, 1.4, 1.3, 1.3, 1.3, 1.3 | 0.9 | 1.8 | 0 to 1 |
| On other cores | 0.5% | 5.8, 2.9, 3.5, 4.8, 3.0, 2.8 | 1.0 | 8.1 | 136 to 157 |
| On the servers' cores | 0.5% | 16.9, 26.8, 4.0, 6.1, 2.9, 2.9 | 7.5 | 9.1 | 151 to 7,802 |

So the servers replace a slow node within the target, also when they are cold. The waits of over 10 s need the shared cores: they came only in the two runs in which the host withheld the most CPU, with a backlog after the first fault.
The rest needs lost datagrams. A phone repeats one after 1 s and again after 2 s more, so two losses in a row exceed the target whatever the servers do; at 0.5% each way, that befalls one datagram in 10,000.
Single uploads were not traced. Nothing was changed, because a shorter first timeout would go below that of RFC 8085.

## The upgrade check

Known bug 28. It had left re-keyed wallets out of the restore, because its client registered them again with the new key. It now repeats the original registration and the replacement,
re-keys more wallets after the backup's end, and tests both keys. It also keeps the gateways' roles, in the restored cluster too, and verifies a backup that 0.6.0 wrote.

It passed from 0.6.0, with 71,548 settlements and 30 replaced keys. 200 late settlements under gateways of 0.6.0 needed `old_release`, and nothing needed another excuse.
