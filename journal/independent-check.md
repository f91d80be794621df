# Independent check

## Problem

The benchmark checks its own histories, with the assumptions of the code that generated them. This check was written from
the promises and the documented history format, without the benchmark's ledger model and per-promise checks.

## Promises

| Promise | Checked by | Result |
|---|---|---|
| P1: one receipt for all copies, durable, money moves once | campaign | holds |
| P2: a verdict within 30 s while a majority is up; a hang-up cancels nothing | campaign | holds |
| P2: a packet answered with `pending` survives a gateway crash | client | holds, but see finding 2 |
| P3: one stable outcome, by the decision table; no debit beyond escrow | campaign | holds |
| P4: reads reflect earlier receipts and nothing unsettled | campaign, client | holds |
| P5: snapshots conserve money, including credits in transit and withdrawals | campaign, client | holds |
| P6: the same receipt after release, then `retired`, also after a restart of everything | client | holds |
| P7: the hot payee's shard settles no more than its share; no credit is lost or doubled | campaign | holds |
| P8: a damaged copy is rejected and never blocks the intact one | campaign | holds |
| Unspent escrow returns once, and not before the deadline | campaign, client | holds |
| Deposits, withdrawals, allowances and refunds may be repeated, concurrently and across a failover | client | holds |
| A reused `request_sequence` is refused; a statement sums to the balance | client | holds |
| A debit that the visible balance covers succeeds | client | **finding 1** |
| An outage does not expire what was delivered in time | client | **finding 2** |
| With a shard down, a read fails and names it; `consistency=available` gives a labelled lower bound | client | holds |
| A shard that lost a majority of its disks waits instead of answering wrongly | client | holds |
| Fraud proofs are deleted at the end of retention | reading | **finding 3** |

Not checked here: the size of the deduplication state (P6), confidentiality and relays (P8), verdict signatures, the
phones' offline checks, key rotation, wrong clocks, overload, membership changes and power loss.

## Campaign

`docs/internals/testing.md` describes the tools. All runs were on a shared 32-core machine at a load average of 40 to 190.
Seeds 1 to 8 ran on 8d91a0b and seeds 9 to 11 on 007aa30.

| Faults | kill | pause | partition | wipe | rollback |
|---|---|---|---|---|---|
| Nodes | 16 | 77 | 66 | 15 | 13 |
| Gateways | 14 | 44 | 33 | 14 | 16 |

Of these 308 faults, 86 hit two servers. The histories hold 4,490,188 uploads, 544,327 settlements, 265,488 reads and 33
snapshots, and **no violation**. The longest upload took 30.5 s, of which 19.6 s were outages. In seeds 1 to 8 the longest
wait outside outages was 14.2 s, and each shard's `payment_count` equalled the settlements of its own payers.

For seeds 1 to 8 the checker had to infer which allowances expired and when faults began, so it would have missed escrow
that was never released. The report now has both, and the checker uses them since a267433.

Seeds 1 to 8 ran again on 1a1c3b8, after the last change to the code: 224 faults, and no violation.

### First campaign

The first generator drew 19 faults of any action uniformly over 80 s. On a279466 two runs aborted on an unanswered
snapshot, two were stopped, and none left a history or server logs. The schedules were outside the promises' conditions:

- A server took 18 s or more to start and was killed again sooner. In seed 1 no node caught up after second 35.
- Seed 2 wiped or rolled back four of five nodes before any had recovered. A shard then waits for an operator, as a
  later trial with two of three disks confirmed.

The replacement spaces restarts about 30 s apart and takes one node's disk at a time. It has more faults a run (28), the
same traffic and seeds, and still takes majorities down. The checker gained one excuse for delay: all gateways down.
A second model, which did not write the change, read this account and agreed that the first schedules lay outside P1 and P2.

## Client

A throwaway client covered what a history lacks. Nine pairs of wallets, one for each pair of shards, looped over deposit,
allowance and payment. The payee at once spent each credit by an allowance, a withdrawal or a refund. Most writes were sent
twice, and every balance had one exact expected value. On 007aa30, under 30 faults, it made 40,680 comparisons, including
1,543 snapshots, 1,457 of them with credits in transit. The other cases in the table were scripted.

One trial was invalid: a packet seemed to survive the wipe of a partitioned gateway, since the partition's proxy can
deliver buffered bytes when it heals. With the nodes killed instead, the packet was lost.

## Findings

1. **A covered debit was refused.** Three of the nine pairs got `insufficient_funds`, and no fault is needed. A shard nets
   credits for its own wallets in an outbox, and reads count them, but `LedgerClient` flushed only the other shards'
   outboxes. So a credit from the same shard could not be spent for up to a second. The existing test paid across shards.
   Fixed in c83cad9, with `FreshCreditTest`. With that change, all nine pairs passed 11,633 comparisons under 8 faults.
2. **P2's limit was stated too narrowly.** A gateway that was cut off answered `pending` 5.7 s before the upload deadline.
   Reconnected or restarted after the deadline, it got `expired`. A gateway wiped after `pending` lost the packet, which
   settled when uploaded again. No money was wrong. The behaviour remains: a shard cannot know what an absent gateway
   holds, and waiting for it would let one dead gateway hold all escrow. `docs/concepts/promises.md` now states the limit.
3. **`docs/integration/fraud.md` said that proofs are deleted.** They are kept. The page is corrected.
4. **The benchmark wrote no report or history when its load gave up**, and omitted the reads that verify hang-ups. Both
   are fixed.
5. **A node warmed up for an unbounded time before it started its replicas**, which lengthened every outage. It does so
   in the background since 007aa30.

## Mutations

`tools/check-mutations` on b595947:

| Mutation | Failing test | Symptom |
|---|---|---|
| The serial window is ignored | `LedgerSimulationTest` | The ledger departs from the reference model |
| A repeated transfer batch is applied | `LedgerSimulationTest` | A balance of 528 instead of 507 |
| No read index | `FailoverTest` | A deposed leader answers |
| A read does not wait for its entry | `ProposerTest` | The read completes before the commit |
| The recovery floor is not saved | `RecoveryTest` | A leader is elected behind the floor |

## Release 0.2.0

The check was repeated with the same tools and promises, after a review of every change since bc9e9e9. All runs used 12
CPUs of a shared 32-core machine. The scripted client was not repeated.

| Check | Commit | Result |
|---|---|---|
| Campaign, seeds 1 to 8 | ba5fa26 | 224 faults, 3,050,865 uploads, 369,373 settlements, 194,776 reads, no violation |
| Campaign, seeds 1 to 8, after the last fix | 97c3e7c | 224 faults, no violation |
| Mutations | ba5fa26 | 5 of 5 detected |
| Ledger simulation | ba5fa26 | 10,000 seeds pass |
| Wiped replica | ba5fa26 | no violation |
| Outage of a saturated shard | ba5fa26 | **finding 7** |

The longest upload of the ba5fa26 campaign took 58.4 s, in a run with 73.3 s of outages, which P2 does not count.

**Wiped replica.** One shard on three nodes settled 4 million payments. Its leader was then killed and wiped under 5,000
uploads/s, of which 80% were late copies. It downloaded a snapshot of 649 MB, led again 35 s after the kill, and answered
the copies for the remaining 80 s. The benchmark's checks, the history check and `offpay audit --full` (4,191,419 events,
three replicas compared) passed.

### Findings

6. **A failed log write could remove acknowledged entries.** `FileAppender.flush` left its buffer at position 0 when a write
   failed, so `close` truncated the segment to the previous 4 KiB boundary. In `FailedWriteTest`, 12 of 30 durable entries
   were lost. Fixed in d401a5d; 0.1.0 is not affected. The first version of the test passed without the fix, because its
   file size limit caused a short write before the error. The test uses such a limit, not a full disk.
7. **New uploads overtake the spool of a saturated shard.** Three nodes with one shard shared one CPU with 14 busy loops,
   under 20,000 first copies/s for 60 s through two gateways, and were all paused for 3 s. A gateway then settled about
   10,000 payments/s, but its spool shrank by about 2,000 packets/s, because a replay sends 512 KiB per round trip. The
   spool's age reached 60 s, and check 1 counted 1,805 violations of P2's 30 s. The other checks passed. In the same run,
   0.1.0 had 277,148 violations. Each figure is from one run.

### Changed tests

Every fault test that changed since bc9e9e9 is as strict as before. `FailoverTest`, `MembershipTest`, `RecoveryTest`,
`ReplicationTest`, `SnapshotTest`, `NodeServerTest` and `QuorumFaultTest` only follow renamed types and methods.
`TestNetwork` now pauses both kinds of I/O thread. `ArchiveTest` corrupts a restored store instead of a running one, with
the same assertions. Two other tests had become weaker, and were restored in fdacd94: `ListenersTest` checked a
certificate reload on one event loop only, and `RowStoreTest` no longer offered a later format version.

## Release 0.3.0

The check was repeated after a review of every change since d2b7c33, on a shared 32-core machine, with one run each. All
runs used the production code of 2ed978e. The scripted client was not repeated.

| Check | Result |
|---|---|
| Campaign, seeds 1 to 8 | 224 faults, 3,050,865 uploads, 368,733 settlements, 194,776 reads, no violation |
| Mutations | 5 of 5 detected |
| Ledger simulation | 10,000 seeds pass |
| Rolling upgrade from 0.2.0, nodes first | 2,550,000 uploads, the longest 0.3 s, no violation |
| Rolling upgrade from 0.2.0, gateways first | 2,550,000 uploads, the longest 0.5 s, no violation |
| `poor-uplink` with 25,000 wallets | 1,800,000 uploads, no violation |
| `gateway-faults` with 25,000 wallets | 6,600,000 uploads, no violation |
| Two of three nodes paused, partitioned and killed, for 15 s each | 375,000 first copies; the benchmark's checks pass |
| Outage of a saturated shard, two runs | check 1 fails: **finding 9** |

Each upgrade restarted three nodes and three gateways, one at a time, under 15,000 uploads/s with the default copies.
`offpay audit --full` passed afterwards.

Two suspicions from the review were wrong. An ordinary outage does not count as saturation: in the three 15 s outages the
spool grew to about 14 MiB or more over three shards, past the limit of 2 MiB each. A failed save does not make
`IdleSnapshotTrigger` loop, because the replay cost is reset before the save, and the failure stops the replica.

### Findings

8. **Replays were counted as uploads** in `offpay.gateway.uploads` when the shared cache answered them. Fixed in 2ed978e.
9. **After the outage of a saturated shard, a receipt can reach its client later than 30 s.** The scenario of finding 7
   was repeated. New uploads no longer overtake the spool: its age, sampled every 2 s, peaked at 24.3 and 25.4 s instead of
   60 s. But check 1, which times the receipt's arrival, counted 1,625 and 1,797 violations among 1,200,000 uploads. The
   second run was a diagnosis that printed each late receipt's `decided_at`. All 1,797 payments were decided within
   25.9 s of their delivery, while their receipts took up to 44.3 s. The probable cause is that a client must upload again
   to get its receipt, backs off, and can be refused while the overload lasts. The remaining margin is small, because
   each gateway had spooled over 30 MB before it detected saturation and applied the 2 MiB limit. Not fixed.

### Changed tests

No fault test has changed. `ShardClientTest` uses a slower leader and a longer timeout to cause shedding, which follows the
send window's longer target; its assertions are the same. Two tests had become weaker, and were restored in 56c54e2.
`WritePacerTest` had doubled the interval at which writes never wait, although only uploads need that. `ListenersTest`
accepted 128 to 512 connections on a loop, and passed even if a connection never lost the weight of a new one.

## Release 0.4.0

The check was repeated after a review of every change since 8548032, on a shared 32-core machine, with one run each. The
runs used f5ad0fc unless stated. The scripted client and the scenario of finding 9 were not repeated.

| Check | Result |
|---|---|
| Campaign, seeds 1 to 8 | 224 faults, 3,050,865 uploads, 368,638 settlements, 194,776 reads, no violation |
| The same on the production code of 1eec512 | 224 faults, 368,654 settlements, no violation |
| The same on f16a44c, with paged index entries | 224 faults, 3,050,865 uploads, 368,743 settlements, no violation |
| Mutations | 5 of 5 detected |
| Ledger simulation | 10,000 seeds pass |
| Rolling upgrade from 0.3.0, nodes first and gateways first | 1,920,000 uploads each, no violation |
| 1.5 million wallets, then a kill, a wipe and six pauses, with 30% late copies | 800,000 uploads, no violation |
| Overloaded gateways and a 3 s outage, with 0.3.0 nodes and with 0.4.0 nodes | 600,000 uploads each, the longest 25.2 and 23.9 s, no violation |

**Upgrades.** A script read each entry's format from all nine Raft logs. Every entry had format 1 until the last node started
as 0.4.0, also while that node was down across an election, and after it returned as 0.3.0. From the switch on, every
entry had format 2, also after a leader was killed. On that data a 0.3.0 node keeps running, but its replicas fail with
`unknown log entry format version 2`. After all three nodes had run 0.3.0 twice and then 0.4.0 again, `offpay audit --full`
passed with unchanged totals.

**Feeds.** The audit's digest covers rows, so the archive files were compared separately. Their bytes can differ, because
replicas do not always share the same extensions between records. The decoded records were equal on all replicas of
all four clusters, as far as each had flushed them.

### Findings

No wrong answer, lost data or divergence. Two effects of the cache lookup before a refusal were found by reading:

10. **A silent cache node can delay a refusal by up to 2 s**, and with it the request's other verdicts and the spooling of
    refused packets whose sender hung up.
11. **An upload that this lookup answers still counts as refused** in `offpay.gateway.uploads`, if the gateway was overloaded.

### Changed tests

No fault test has changed, and no test is weaker. The simulation now draws each entry's format, so a seed gives another
schedule than before. `EntryFormatTest` and one case of `SnapshotTest` were added in 64b2a19. Eight more mutations, of the
negotiation, the idle snapshot, the restored payer key, the cache lookups, the cache policy switch and the single table
file, each failed a test. `NodeServerTest` covers the selection of format 2: with format 1 forced, it fails at 238 log
bytes per payment against a limit of 150. Only the upgrades above check that a node keeps format 2 while a member is down.

## Heartbeat bypass and replay changes

A model that wrote none of the code read every change from f9f1bf8 to 6460fcf, and the transport changes against the source
of SOFAJRaft 1.4.1. The campaign used 23f35ad on a 32-core machine. The other runs used 6460fcf on test VMs, whose speeds
vary: three nodes, two gateways and a generator, at 8,000 uploads/s with 1 to 3 copies. A 0.3.0 cluster got the same faults at
the same time. Each ran once. On the VMs the checker was told of no fault, so nothing excused a delay.

| Check | Uploads | Violations | Longest upload | With 0.3.0 |
|---|---|---|---|---|
| Campaign, seeds 1 to 8, 224 faults | 3,050,865 | 0 | | |
| Six partitions (two one-way), two pauses, power loss of a node and of a gateway | 1,360,000 | 0 | 9.4 s | 9.5 s |
| One node's link capped at 12 Mbit/s for 20 s, then another's at 2 Mbit/s for 45 s | 720,000 | 0 | 4.4 s | 2.7 s |
| A proxy stalls a leader's two append connections, three times; then a gateway loses power | 1,520,000 | 0 | 5.1 s | |
| Those stalls on 0.3.0, then a rolling upgrade, nodes first | 1,520,000 | 0 | 1.4 s | |

When one leader was cut off, paused or lost power, the worst second's p99 was 1.0 to 1.3 s, and 1.1 to 1.3 s with 0.3.0. It was
1.1 s in the upgrade, where a 0.3.0 leader lost power and an upgraded leader was paused while versions were mixed.

A heartbeat may safely overtake appends: the library advances its previous index only on a response, and a follower
commits no further than that index. Revocation applies to every channel of the transport, so to the second connection too.

Not covered: revocation and recovery rounds with a silent member were only read. `offpay audit --full` had not finished
when the script stopped it after 40 s. Each stall caused an election within 0.9 s, so no run showed a leader that keeps its
term through the second connection alone. By the code, its commits would wait 2 s, until the first connection is replaced.

### Findings

No wrong answer or lost data.

12. **A leader behind a 2 Mbit/s link was replaced 0.9 s later than with 0.3.0**, about 2.5 s after the cap instead of 1.5 s.
    The probable cause is that its heartbeats no longer queue behind its appends.
13. **After a partitioned gateway lost power, 8% of the uploads of the next 10 s took 1 to 5.1 s.** The client's timeout is 5 s.
    With 0.3.0 such delays ended within 2 s, and in the later power loss without a partition within 1 s.
    **The cause is the generator's connection pool, not a regression.** In three more runs of each version on test VMs, the
    delays lasted 10 s after 4 of 7 such power losses with 6460fcf, and after 4 of 7 with 0.3.0. They affected about 10 to 30% of
    the uploads, the longest took 5.2 s, and every check passed. Each time, `ss` on the generator showed 2 to 6 connections to the
    dead gateway that had 222 bytes acknowledged and received nothing for 10 s, Netty's default TLS handshake timeout. After the
    other six power losses it showed 0 to 2. Each event loop's `ConnectionPool` allows two handshakes at a time. If both stall, it
    opens no other connection, so its requests wait for their 5 s timeout before they fail over. The generator is unchanged; a
    shorter handshake timeout was not tried.

### Changed tests

No fault test has changed, no test is weaker, and reading found no race. Seven of eight mutations each failed a new test: a probe
sent as a heartbeat, no second connection, Raft calls that fail on silence, a target that is not halved, a first packet
answered from the cache, a replay that starts with the first recovered file, and no verdict stored
after a hang-up. The survivor keeps `nextColumns` after a growth, and the next growth overwrites it before any use.
No new test checks that a replayed verdict is stored only once, or that TCP statistics reach the send window.

## Release 0.5.0

This release promises more than a benchmark history can show: one final answer for each write, expiry that waits for spools,
repair of damaged files, and a restore without a lost receipt. A model that wrote none of the product therefore wrote a client from
the manual and the API's record definitions. Adding these operations to the benchmark would have given more load, but would have
shared the product's encoders and assumptions. `docs/internals/testing.md` describes `run_upgrade.py` and `run_features.py`.

These runs used the production code of 8c6a3550, on 8 cores of a shared machine, once each. None had a violation.

| Check | Coverage |
|---|---|
| Upgrade from 0.4.0, nodes first | 237,824 uploads, the longest 3.5 s; 60,013 settlements; 1,320 pending copies; 8,253 answers to writes. Equal replica digests after each node. Terminal wallets kept their payments and got tickets. |
| Restore of that run's 0.4.0 backup | 3,860 receipts and 124 answers, identical |
| Features under faults, seed 3 | 28 faults and 22 bit flips; 180,530 uploads, the longest 9.0 s; 49,007 settlements; 2,172 pending copies in intact spools; 5,722 answers to writes |
| Restore from that run's follower | 36,978 receipts and 1,628 answers, identical. Of 12,029 later payments, 6,236 became claims. All 234 wallets regained their totals. |
| Campaign, seed 5 | 28 faults, 311,502 uploads |
| Seven scripts that reproduce faults of 0.4.0 | All pass |

These ran on earlier commits of the release, at load averages of up to 170.

| Check | Result |
|---|---|
| Features under faults, seeds 1 to 5 | 736,205 uploads and 118 bit flips, no violation in any history; 138,215 restored receipts, identical. Seeds 3 to 5 stopped while filing claims (second item below). |
| Campaign, seeds 1 to 6 | Five pass. Seed 5 was invalid (third item below). |
| Mixed releases, scripted | With two nodes upgraded, a wiped 0.4.0 node recovered from them, and one went back to 0.4.0, with equal digests. Unloads above `max_payment_amount` got `overspend` then, and kept it after the upgrade. |
| Control: the new promises against 0.4.0 | **Fails, as it must**: 240 violations for the 240 packets spooled past their deadline, and 84 writes with two answers |

### Failed runs that were not the product's fault

- The first complete upgrade run had 26 violations of the write checks. Its client refunded from wallets while it froze them and
  replaced their keys, and got `wallet_frozen` and 401. Those wallets now receive no refundable payment. No check changed.
- The restore check filed claims for lost payments to the payer's own address. The bank refuses them, rightly: the money is back in
  that wallet. The client now skips them, and the comparison of totals is unchanged.
- In campaign seed 5, a paused gateway exited without a log line, and its hang-ups counted as 34 violations. The shell that had
  started the campaign in the background ended in that same second. A trial with two `sleep` processes reproduced this: the
  stopped one died of SIGHUP, and the running one survived. The gateway's own exit status was not recorded.

### Findings

No wrong answer, lost data or divergence. Neither of these is fixed:

14. **A 0.4.0 gateway does not start on a data directory in which 0.5.0 has cached a document**, because of the new `checksum` field.
    This affects only a downgrade.
15. **`bank claims pay --all` pays one claim at a time.** 4,574 claims took over 3 minutes on the loaded machine.

Not checked here: power loss, the browser wallet's upgrade, revocation of keys, membership changes, overload, P6, and
confidentiality (P8). The features run has 3 nodes and about 1,000 uploads/s. A damaged spool excuses all of that gateway's
pending packets, so it cannot show that only one is lost.

### Changed tests

Only one was reviewed here. In 8c6a3550, a case of `WebWalletScreensTest` disconnects the seller before it advances her clock, because a
concurrent synchronization could correct the clock. No assertion or timeout changed, and it is as strict about the earlier sale. Its last
two checks of the day's total now always run offline.

## Release 0.6.0

A model that wrote none of the product extended the client from `docs/integration/sync.md` and its vectors. The client parsed every
response at the first attempt, so the page was sufficient. Each datagram gets its own socket and source address, which ties an answer to one
transmission. Clocks are stepped with libfaketime, so the check shares no mechanism with `ClockStepTest`.

| Promise | Source | Checked by |
|---|---|---|
| P1 to P5, P7, and P8's integrity, on both transports | promises.md | campaign, features |
| Each write has one final answer; expiry waits for spools; damage is repaired | api.md, ledger.md, damage.md | features |
| A status reflects earlier receipts, and a balance also those of its own response | sync.md | features |
| No answer is longer than its datagram, has updates or another key's tokens, or repeats a nonce | sync.md | features |
| A datagram may be repeated to any gateway; a damaged one is dropped; tokens outlast rotations | sync.md | features |
| A slow or half-reachable server delays no payment beyond 30 s | replication.md, internal-rpc.md | campaign, features |
| Clock steps change no outcome and no reported time | ledger.md | features |
| A restore keeps saved answers, and repeating the rest restores every total | backup.md | features |

Each run was made once, on a shared 32-core machine. No history had a violation.

| Check | Commit | Coverage |
|---|---|---|
| Campaign, seeds 1 to 3 | 1c6ed6f | 84 faults, 1,148,051 uploads, 144,047 settlements. The longest upload took 32.0 s, in a run with 27.6 s of outages. |
| Campaign, seed 3 | 656fe6c | 28 faults, 424,016 uploads |
| Features, seed 1 | 656fe6c | 210,847 uploads, the longest 15.2 s; 7,476 statuses; 3,616 damaged datagrams; 25 bit flips. The restore, without faults, kept 47,734 receipts and all 312 totals. |
| Features, seed 2 | 1c6ed6f | 207,914 uploads, the longest 13.9 s; 6,918 statuses; 3,648 damaged datagrams; 18 bit flips. **The restore's totals were not compared.** |
| Features, seed 3 | 1c6ed6f | 242,168 uploads, the longest 9.2 s; 8,079 statuses; 4,144 damaged datagrams; 30 bit flips. The restore, under 13 faults, kept 49,213 receipts and all 345 totals. |

Seed 2 stopped while paying claims under faults, on a bug of the client: it read the error code of an attempt that had no body. That is fixed,
and the seed was not repeated. The servers' log timestamps confirm that the clock steps took effect.

Not checked here: power loss, separate machines, gateway roles, revocation, overload, P6, P8's confidentiality, the 0.8 s limit on an answer, the
contents of `updates`, and the shipped wallets. The restore repeats one order, debits first, and none of the restored cluster's answers goes into the
history. A single answer is read from each socket, so a second one would not show.

### Findings

No wrong answer, lost data or divergence.

16. **P2 had a limit that `promises.md` did not list.** Under overload, a refused packet whose sender has disconnected waits for capacity.
    The flow-control simulation excuses it for as long as any upload was refused in the last 30 s. This was found by reading, not measured.
17. **`tools/measure-banking` did not compile**, because a `return` had lost its indentation. Fixed.

### Changed tests

The changes since 5838faf to the fault tests, the simulations and the tests of consensus, the ledger and the packet path were read shortly before 1c6ed6f.
No seed changed, and no time limit of a system test.

| Test | Change | Judgement |
|---|---|---|
| `ClockStepTest` for `ClockSkewTest` | The same offset, tolerance and assertions, with more subsets, the follower and restarts | Stricter, except that no server restarts with a clock that is behind |
| `FlowControlSimulationTest` | The same rates and bounds. A stalled disk must now spool nothing for connected phones. New cases, and `RandomFaultSimulationTest` | Stricter on receipts and answer times |
| Its phones | One that hung up uploads again after `retry`, which a real one cannot read | **Weaker:** it no longer shows that no hang-up is dropped |
| Its reports | The assertion that a report never lies in the future is gone | **Weaker** |
| Its shard | A copy costs a quarter of a payment or nothing, and phones use the shipped backoff | Another workload, so goodput is not comparable |
| `PacketPipelineTest`, many copies | Checks only the number of results | **Weaker** |
| `UploadHandlerTest`, 64 stalled uploads | Replaced by 3 stalled bodies in `HttpListenerTest` | Smaller, and not on the upload route |
| `ShardClientTest` | A replay precedes the second live call, not all | Weaker, following the reserved shares |
| `WritePacerTest`, `LingerPolicyTest` | Uploads never wait at intervals of 5 ms, not 4; transfers linger 30 ms more | Weaker, following the longer period |
| `CheckedLoad`, `BenchmarkTest`, the campaign | Half or more of the connections become datagrams, with loss | The same checks, with less HTTPS load |
| `RecoveryTest`, `DeliveredPaymentTest`, `DisasterRecoveryTest`, the ledger simulation's reads | The set-up or model follows new behavior | As strict |

### Power loss

After the last fixes, on test VMs (three nodes and two gateways with two cores each), the benchmark ran for 120 s at 3,000 to 3,900 uploads a second, with 200 reads a second, 12% invalid
payments and 49% of the uploads in datagrams, of which the generator dropped 5%. Each node in turn, while it led a shard, and one gateway lost
power, which discards writes that were not synced, and were started again 3 s later. One node was then partitioned from the other servers for 8 s.

| Faults | Uploads | New payments | Upload p50 / p99 / max | Benchmark's checks | Independent history check | Full audit |
|---|--:|--:|--:|---|---|---|
| Four power losses, one partition | 418,980 | 14,408 | 0.056 / 1.09 / 6.4 s | passed | 0 violations in 17 checks | passed |
| All three nodes lose power at once | 270,000 | 63,772 | 0.079 / 9.0 / 15.9 s | passed | 0 violations in 17 checks | passed |

The second row is a run of 90 s at 3,000 uploads a second, in which the nodes were started again about 1 s after the power loss. Each row is one run,
and no server logged an error. Neither run had hang-ups, restores, status queries or damaged datagrams, so those checks had nothing to examine.

### After the last fixes

On 50f03c3 the campaign passed seeds 4 to 6, with 84 faults. The feature check failed with seed 2:

18. **A shard that was added while all clocks were 8 days behind took that as its confirmed time.** A later step back by an hour then looked
    like a correction, so the shard followed it and answered signed requests with `request_expired`. A shard's first reading is now at least the
    confirmed time of its leader's other shards (`ClockStepTest`). A leader that hosts no other shard still trusts the clocks.

The feature check then passed with seed 2, but its clock steps came in another order, so only the regression test covers that case.

## Release 0.6.0, second check

After the changes to feed positions, held writes, hang-ups, slow disks and datagram routing, a model that wrote none of them read them, and
extended the restore check. It now compares the whole feed before and after a restore, expects `cursor_lost` for the old end, and repeats 60 lost
status changes in random order, half of them before their wallets are registered again.

These runs used the release's final product code, that of "Repair a node's damaged clock file". Each was made once, on a shared 32-core machine,
and each passed. Every restore kept its receipts and feed events, reused no position, and regained every total and status.

| Check | Uploads | Settlements | Longest upload | Faults | Receipts kept by the restore |
|---|--:|--:|--:|---|--:|
| Campaign, seeds 9 to 11 | 1,439,323 | 175,454 | 25.0 s | 84 | |
| Features, seed 4 | 282,968 | 73,094 | 11.5 s | 57, with 18 clock steps and 29 bit flips | 63,653 |
| Features, seed 6 | 217,071 | 56,750 | 15.5 s | 66, with 21 clock steps and 21 bit flips | 46,592 |
| Features, seed 7 | 243,925 | 62,985 | 8.3 s | 68, with 24 clock steps and 24 bit flips | 53,183 |
| Upgrade from 0.5.0 | 268,990 | 69,409 | 7.0 s | 2 kills; 1,200 pending copies in spools | 63,972 |

Before that commit, campaign seeds 7 and 8 and an upgrade passed. These earlier runs did not:

- Features, seed 4, twice: finding 19. The second run was stopped once it waited for the same file.
- The first of those, and an upgrade beside it, also had a `cryptography` package that is too old for the client.
- Features, seed 5, in the new feed check, after a history without violations. The check expected a position for each shard in the restore's
  cursor, which rightly omits a shard that was added after the backup.

### Findings

No wrong answer, lost data or divergence.

19. **A node never repaired a damaged `clock.json`**, so after a restart it had no cap on its clock. Fixed, with a test that failed before. The
    checking model wrote this one fix. The file still has no checksum, so a digit that changes while the node is down is believed.

These were found by reading, were not measured, and are not fixed:

20. **A flood of uploads that hang up makes a gateway close all new connections**, because their packets count before they are verified.
    `security.md` now says so.
21. **An added shard trusts its clocks if shard 0 does not answer for 15 s.** Finding 18 then remains.
22. **After a restore a cursor takes 17 bytes for each shard.** Beyond about 235 shards, `cursor` and `until` together exceed the request line's 8 KiB.
23. **Two limits in `promises.md` are wider than "if the gateway dies" and "while expiry is held".** The expiry hold ends after an hour or 45 s,
    and expiry also waits for a confirmed time. The page describes the product correctly.

Finding 16 is fixed: a gateway settles a hang-up's packets in time under overload, and the simulation no longer excuses them.

### Changed tests

| Test | Change | Judgement |
|---|---|---|
| The simulation's phones and reports, and `PacketPipelineTest`'s many copies | A dropped hang-up, a report in the future and differing receipts fail again | Restored |
| `UploadHandlerTest` | Has 64 stalled uploads again, and advances the budget's clock | Restored |
| `RandomFaultSimulationTest` | Overload no longer excuses a late hang-up | Stricter |
| `FlowControlSimulationTest`, slow disks | The election moved from 20 s to 10 and 30 s | The timing had changed. The former cases pass, and are back. |
| The same, half of the phones hang up | Counted only connected phones | Was weaker. It now checks the total too. |
| `AddedShardTimeTest`, for a case of `ClockStepTest` | Adds clocks that are ahead, and nodes without another shard | Stricter |
| `RestoreModelTest` | Repeats every status change, not only the latest | Stricter |
| `ProposerTest` | The former cases turn off the new 200 ms limit, which has its own | As strict |
| `PollCoalescerTest` | Never sleeps at intervals of 6 ms, not 3 | Weaker, following the lower threshold |
| `RequestVerifierTest`, `RetryAfterSchedulerTest`, `DatagramExchangeTest`, `GatewayRolesTest` | Follow new constants, routes and calls | As strict |

The earlier rows on `ShardClientTest`, `WritePacerTest` and `LingerPolicyTest` stand, because that behavior is intended.

### Power loss and a restore on separate machines

One run of the final code, on test VMs with four cores and an MTU of 1,500: three for nodes, three for gateways, one for the follower and one for the clients.
Two clusters shared the servers and their faults. The benchmark loaded one at 5,000 uploads a second for 190 s, and the Python client the other for 225 s.

- Each node in turn, a gateway and the follower lost power for 3 s, which discards writes that were not synced.
- One node had 300 ms of delay and 20 disk operations a second, for 32 s.
- Two one-way partitions lasted 15 s each. Meanwhile all servers' system clocks stepped 8 days ahead, and then the nodes' an hour back.
- All three nodes lost power at once, and another gateway 6 s later. At last the follower lost power for good.

The checker was told of no fault, so none excused a delay or a lost spool.

| Client | Uploads | Settlements | Longest upload | Also | History check | Full audit |
|---|--:|--:|--:|---|---|---|
| Benchmark | 955,000 | 43,113 | 17.5 s | 49% in datagrams; 38,000 reads | 0 violations | passed |
| Python | 251,796 | 65,236 | 13.9 s | 40,748 valid and 3,864 damaged datagrams; 1,219 pending copies; 8,706 statuses; 10,715 answers to writes | 0 violations | passed |

No server logged an error up to then. All of them then lost power, and the second cluster was restored from the follower's disk. The 55,907 receipts and 3,333 answers
from before the follower's last reported time were identical. While the client repeated 9,329 later payments and the lost writes, a node, a gateway and then all nodes
lost power. All 326 wallets regained their totals, 12 their statuses, and the feed reused no position.

Not covered on the VMs: hang-ups, key rotations and added shards. A power loss there does not reboot the kernel, so the boot id stays the same. No run of this check covered
overload, held refunds, revocation, P6 or P8's confidentiality.
