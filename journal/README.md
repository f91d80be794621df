# Design journal

One file for each key decision, with the options, their numbers and the wrong guesses. A file describes the system at the time of its decision; [the manual](../README.md#documentation)
describes it today. [`bugs/`](bugs) has one note for each bug, named after its reproduction.

## The whole system, measured

- [The baseline](baseline.md)
- [The whole region on test VMs](region.md)
- [The slowest 1% on 12 nodes and 30 gateways](cluster-tail.md)
- [The national storm: starting point](national-baseline.md)
- [The national storm at full size](national-full-size.md)
- [The national storm with one intake and balanced leaders](national-second-run.md)
- [Figures of each release](release-figures.md)
- [The figures that 0.4.0 published](figures-0.4.0.md)
- [What the fixes of 0.7.0 cost](cost-of-fixes.md)
- [The settlement tier against PostgreSQL](settlement-tier.md)

## Cryptography and protocol

- [Wire protocol](wire-protocol.md)
- [Cryptography providers](crypto-providers.md)
- [Batch verification of P-256](batch-verification.md)
- [Signing receipts](receipt-signing.md)
- [Sealing tickets](sealing-tickets.md)
- [Copies: a local cache against a shared one](verdict-cache.md)
- [Verifying and signing on the payer's shard](verify-once.md)
- [When a receipt is issued](receipt-timing.md)
- [Distributing the online keys](key-ring.md)
- [One round trip for a phone](sync-message.md)

## Gateway

- [Batching on the gateway](gateway-batching.md)
- [Dispatching on the wall clock](aligned-dispatch.md)
- [The cost of a request and of a handshake](gateway-http.md)
- [Connections: limits, cost and start-up](gateway-connections.md)
- [The gateway's JVM: compiler, warm-up and collector](gateway-jvm.md)
- [Gateway roles](gateway-roles.md)
- [One table behind the JSON APIs](json-api.md)
- [The cost of a balance read in a storm](balance-read-cost.md)
- [Transport and client batching](transport.md)
- [The cost of a phone](phone-cost.md)

## Overload

- [One flow control for the packet path](flow-control.md)
- [Flow control by one budget and queue timeouts](queue-timeouts.md)
- [The spool and overload](gateway-spool.md)
- [Phones that hang up under overload](hang-ups.md)
- [Excess connections, sequential clients and half-closed requests](http-overload.md)
- [Overloaded nodes](overload.md)
- [One intake](one-intake.md)

## Ledger and storage

- [Ledger state: what a payment may touch](ledger-state.md)
- [Resident allowances and accounts](resident-state.md)
- [Batching log entries and reads](entry-batching.md)
- [Node CPU per payment](node-cpu.md)
- [The node's JVM options](node-jvm.md)
- [A node's memory across generations](node-memory.md)
- [Storage of a shard](storage.md)
- [Raft log and snapshot storage](raft-storage.md)
- [CPU cost of replication](replication-cpu.md)
- [Expiry with a margin](expiry-margin.md)
- [Clocks that step together](clock-steps.md)
- [One answer for each write](final-answers.md)
- [The cost of a shard](cheap-shards.md)
- [Recovery, backups and restores that do not copy the history first](shared-segments.md)

## Failures and recovery

- [Leader failover](leader-failover.md)
- [Shorter pauses at a crash, a return and a snapshot](crash-detection.md)
- [A slow or half-reachable node](slow-members.md)
- [Leaders follow measured capacity](leader-capacity.md)
- [Leaving a silent site or a slow gateway](site-failover.md)
- [Healing](healing.md)
- [Replica recovery](replica-recovery.md)
- [Finding and repairing damaged files](damage-repair.md)
- [The window of a bulk transfer](bulk-transfers.md)
- [Backup, restore and topology changes](backup-and-topology.md)
- [Continuous backup](continuous-backup.md)
- [A restore that does not depend on order](restore-order.md)

## Banking and operation

- [Transfers and chargebacks](bank-transfers.md)
- [Business days](business-days.md)
- [Approvals, limits and the life of an account](bank-controls.md)
- [Roles, actors and reasons](roles-and-actors.md)
- [Account events in the feed](account-events.md)
- [Bulk import and the full audit](import-and-audit.md)
- [Imports that created money](import-checks.md)
- [Checking refunds in the full audit](audit-refunds.md)
- [Finding a payment for a support desk](payment-search.md)
- [The deny list](deny-list.md)
- [A credential for the monitoring ports](monitoring-access.md)
- [Console, audit results and format fixtures](console-and-release.md)
- [A full audit that continues, and a merchant's total](audit-checkpoints.md)
- [Keys at rest, and servers without the root key](keys-at-rest.md)

## Phones

- [Wallet storage and crash safety](wallet-storage.md)
- [Making the phones agree with the bank](wallet-reconciliation.md)
- [Paying 3.50 after loads of 2.00 and 3.00](merging-allowances.md)
- [Devices and statements](devices.md)
- [The web wallet](web-wallet.md)
- [The web wallet's use of the sync message](web-wallet-sync.md)
- [The web wallet and the bank](web-wallet-reconciliation.md)
- [The radio protocol](radio.md)
- [Reconciling two relay stores, and bounding them](relay-exchange.md)
- [Routing packets and verdicts through a crowd](routing.md)
- [The Android app, and keeping money loaded](android-app.md)

## Tests and reviews

- [The load generator](load-generator.md)
- [Benchmarking the national storm](national-benchmark.md)
- [Checking a history](benchmark-checks.md)
- [The checks excused what they should have found](strict-checks.md)
- [Faults on real processes, without root](fault-injection.md)
- [Recorded histories of power losses, overload and an upgrade](recorded-histories.md)
- [Independent check](independent-check.md)
- [Independent model review: batches, tickets and the packet path](packet-path-review.md)
- [One harness for the Python scripts](one-python-harness.md)
- [Keeping the two wallets equal](wallet-differential-test.md)
- [Simulating 400,000 phones on one machine or on 1,000](simulator.md)
- [Trying the product from its documentation](first-use.md)
