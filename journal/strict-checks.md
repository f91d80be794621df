# The checks excused what they should have found

Known bug 26. An independent model, reading the checkers, found that the benchmark and `tools/history-check` passed several of 0.6.0's bugs by construction.

| Excuse of 0.6.0 | Now |
|---|---|
| A hang-up whose gateway refused or delayed anything within 3 s. Under overload that was nearly every one. | It must be decided within 30 s. So must an upload that was answered as in progress. |
| A hang-up was timed only if no other copy was read, and only by reads after the load | The time in each receipt is compared with every accepted attempt |
| Any late settlement after an election, a retry or a fault, or with over 12 gateways. The history check had no such rule at all. | None, except under a gateway of the old release in the upgrade check |
| A `pending` packet's delay or loss with its gateway, or after one damaged bit of its spool | Only together with a node |
| Any two faulted or catching-up nodes were an outage for all payments. In the benchmark each outage restarted the 30 s. | Only a majority of the payer's or payee's shard, and only for its length |

## What has no fix

- **`outage`** is P2's own condition.
- **`gateway_loss`.** Between reading a packet and its first fsync, only memory has it. A gateway that reaches no node can store it nowhere but on its own disk.
  The phone has no answer that lets it delete the packet.
- **`gateway_down`.** A packet that is only on a stopped or cut-off gateway cannot reach its shard.
- **`both_copies`.** `pending` is given while a shard has no majority, so it cannot wait for a majority of copies. A client cannot see which node has the copy, so any node counts.
- **`expiry_hold`.** While a silent gateway may hold a timely copy, a late packet can be neither rejected nor settled. P2 covers only unexpired payments. This excuse is new, since 0.6.0 settled such packets.
- **`gateway_pause`.** [A paused gateway](bugs/paused_gateway_expires_timely_upload.md) cannot tell when a packet reached its socket, and must not expire a timely one.
  At first this covered every late settlement during the pause, which is when a hold tests the other gateways. An independent model limited it to receipts after the pause. Another limited it to payments that were sent to the paused gateway, which a history now records as `send`.
- **`refusal`.** No order of work settles more than 30 s of capacity within 30 s.

## Corrections

- The first version excused late settlements within a report interval or a backlog, which P3 then allowed. Gateways now judge each packet by its own time of receipt, so both excuses are gone.
- It let any later fault of a gateway stop a hang-up's timeout, and a wipe within 30 s excuse its loss. An independent model, comparing both versions, showed that this was looser than 0.6.0. The fault must again begin within 3 s.
- It took `retry` without a delay for an acceptance even after the upload deadline, where it means that the packet is withheld. About 400 payments of an overload run failed for that reason.
- The Python client had taken bytes in the spool for `pending`. It now requires `pending` where a node is reachable, and forbids it where none is.
- An independent model, reading the diffs, found four more. `run_overload.py` ignored the benchmark's exit status; it now tolerates only the late arrival of a receipt. It took the mean rate for the capacity, and now takes the best 5 s.
  Attempts in the last 2 s before a deadline started no timeout, and `expiry_hold` covered them with any outcome; both now go by the deadline itself. The Python clusters had been limited to the C1 compiler and restored with the old spools, and are as in 0.6.0 again.
- A second reading found that the late arrivals still hid the benchmark's other violations of check 1: they shared its 20 messages and its total, and a late receipt's decision time was not checked. Both are separate now.
  `expiry_hold` still covered a gateway's fault at any time after the deadline; the fault must now begin within 30 s of uptime. A client cannot see the hold itself.

## Tests that had become weaker

An independent model compared the tests with those of 0.6.0.

| Test | Now |
|---|---|
| `TrafficCountersTest` had no count that goes backwards | Both cases are back. They failed, because the console had lost its maximum and would have shown a negative rate. It has it again. |
| The gateway simulations accepted a hang-up's `retry` once its spooling had begun | The packet must be in a spool file, which the test reads, or be decided |
| The crowd simulator's audit subtracted a payment that both copies of a clone list | Both must have it as settled, and with the same receipt if both have one (`MergedPaymentsTest`) |
| `RoutingTest` had lost the corrected fast clock | It is back. The packet leaves when the bank confirms its drop day, since [no clock may delete it](bugs/relay_drops_packets_after_clock_reset.md). |
| `DocumentWatcherTest` skipped the time before a node's first poll | It requires the refusal until then |
| `GatewayBacklogsTest` had no bound on a hold | The bound of 45 s expired timely payments, and no timeout can tell a dead gateway from one that is cut off. The test requires that a removal ends the hold at the next report. |
| `WalletTab` waits for the home screen after Back | Unchanged. The wait is one more assertion, and the test of a double tap does not use it. |

A second independent model compared the remaining changed tests and checkers, and found two that had lost a check:

| Test | Now |
|---|---|
| `run_upgrade.py` no longer returned the gateways to the role `both` | It separates the roles, joins them, and separates them again for the restore |
| `PacketPipelineTest.uploadPackets_spoolCannotWriteForFiveMinutes_*` read the hold from the pipeline | It also requires the hold in the report that the shard receives |

Some fixes ended the premise of a bug's original script. 19 of the scripts that replaced them are in `tools/known-issues/regressions`. The others need fault libraries,
Prometheus or an old release, and are not kept.

## Tests that had not been seen to fail

An independent model took each fix out by a temporary edit. Only `UploadHandlerTest.post_headsWithoutBodies_*` still passed, and is stricter now.

| Edit | Test that failed |
|---|---|
| `NodeCopies` reports a copy and stores none | `GatewaySpoolTest.gatewayLosesItsDisk_*` |
| The whole backlog counts against every address | All cases of `DisconnectSourcesTest` |
| An address is remembered only briefly | `DisconnectSourcesTest.getBacklogShare_floodAlternates*` |
| The public request line has a fixed limit | `ListenersTest.publicListener_twoCursors*` |
| `former_wallet` is not checked against an added shard | `BackupFaultTest.restore_excludedId*`, by the text of the refusal |
| An unknown guarantee wallet cannot be replaced | `FinalAnswersTest.compensate_refusedClaims_*` |
| A load does not check an unchanged list | `OnlineWalletTest.loadAllowance_repeatedAfterTheBankLostIt_*` |
| An unreadable spool file is not counted as damaged | `UnreadableFileTest.replay_oneUnreadableBlock_*` |

`ShardTimesTest`, `ArrivalTimeEstimatorTest` and `FraudProofsTest` failed too. The first two cover only a class, so `PacketPipelineTest` gained a case for the use of each.

## Tests

`HistoryCheckerTest` and `test_checks.py` give each rule a history that just violates it, and each excuse one that only it covers.

## Two demands that no gateway can meet

A model found both by tracing every attempt of an overload run.

| The benchmark demanded | Why that is impossible | Now |
|---|---|---|
| A decision within 30 s on packets that it had never sent. An exchange of datagrams that ran out of time counted as delivered if the datagrams sent so far were answered. | No gateway had them | The exchange counts only if every packet was answered. Otherwise each datagram without a refusal counts, which before was not timed at all. |
| No expiry of a payment whose only timely attempt went to a gateway that was killed within 3 s, if its client waited | `gateway_loss`, as for a hang-up | Every accepted attempt counts, where only the first did. The payment may expire only if each timely one may be lost, and that is counted. |

`HistoryCheckerTest.checkHistory_timelyAttemptOfExpiredPayment_*` covers the second, and the timing of a single datagram. The first has no test, because it takes 30 s.

An independent model found that the second change also let a payment expire that the gateway had answered with `pending` before it was killed. Such an answer forbids expiry again, whatever becomes of the gateway.

## Variants of the import files

106 variants of a deposit file and a wallet file, as people save them, gave no silent misread and no crash. 71 gave the same result, and 34 were refused, such as those with
exponents, unknown columns or total rows. An emptied `opening_balance` counts as none.
