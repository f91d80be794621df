package org.offpay.cli.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventPage;
import org.offpay.api.snapshot.ReplicaDigests.ReplicaDigest;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.cli.audit.AuditReport.BalanceOrigin;
import org.offpay.cli.audit.AuditReport.Coverage;
import org.offpay.cli.bank.BankSession;
import org.offpay.cli.bank.ExportDirectory;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;

/** Fetches the feed, a snapshot's rows and its replicas' digests, and has them checked. */
final class FullAudit {
  private final BankSession bank;
  private final Violations violations;
  private final Cursor oldestCursor;
  private final FeedReplay replay;
  private BalanceOrigin balanceOrigin = BalanceOrigin.EMPTY_LEDGER;
  private int replicaCount;

  FullAudit(BankSession bank, Violations violations) throws IOException {
    this.bank = bank;
    this.violations = violations;
    oldestCursor = bank.execute(BankCalls.readFeed(null, null, 1)).oldestCursor();
    replay = new FeedReplay(bank.gateways().bankId(), oldestCursor, violations);
  }

  /** Audits a new snapshot and returns it. */
  Snapshot auditLedger(@Nullable Path baseline) throws IOException {
    if (baseline != null) {
      loadBaseline(new ExportDirectory(baseline));
    } else if (oldestCursor.positions().stream().anyMatch(position -> position > 0)) {
      loadOpeningSnapshot();
    }
    // Nodes keep few snapshots, so this one is read before the feed, which takes longer.
    Snapshot snapshot = bank.executeScan(BankCalls.takeSnapshot());
    List<ReplicaDigest> replicas =
        bank.executeScan(BankCalls.getReplicaDigests(snapshot.epoch())).replicas();
    replicaCount = replicas.size();
    compareReplicas(replicas, violations);
    bank.readSnapshotRows(snapshot.epoch(), rows -> rows.forEach(replay::addClosingRow));
    replayFeed(snapshot.feedCursor());
    replay.compareWithSnapshot(snapshot);
    for (WalletId payer : replay.getRefunds().listRefundedPayers()) {
      replay.getRefunds().checkRefunds(payer, bank.readPaymentsById(payer));
    }
    return snapshot;
  }

  Coverage getCoverage() {
    return new Coverage(
        replay.getEventCount(),
        replay.getSignatureCount(),
        replicaCount,
        balanceOrigin,
        replay.getOpeningCursor());
  }

  static void compareReplicas(List<ReplicaDigest> replicas, Violations violations) {
    Map<Integer, ReplicaDigest> firstByShard = new HashMap<>();
    for (ReplicaDigest replica : replicas) {
      String name = "the replica of shard " + replica.shard() + " on node " + replica.node();
      if (replica.digest() == null) {
        violations.addViolation(name + " could not be compared: " + replica.error());
        continue;
      }
      ReplicaDigest first = firstByShard.computeIfAbsent(replica.shard(), shard -> replica);
      if (!Objects.equals(replica.digest(), first.digest())) {
        violations.addViolation(name + " differs from the one on node " + first.node());
      }
    }
  }

  private void loadBaseline(ExportDirectory export) throws IOException {
    ExportDirectory.Manifest manifest = export.readManifest();
    String bankId = bank.gateways().bankId().toString();
    Validation.check(
        manifest.bankId().equals(bankId),
        "the baseline must be of bank " + bankId,
        manifest.bankId());
    replay.setOpeningCursor(Cursor.parse(manifest.feedCursor()));
    export.readBalances(manifest.currency(), replay::addOpeningBalance);
    balanceOrigin = BalanceOrigin.BASELINE;
  }

  private void loadOpeningSnapshot() throws IOException {
    Snapshot opening = bank.executeScan(BankCalls.takeSnapshot());
    replay.setOpeningCursor(opening.feedCursor());
    bank.readSnapshotRows(
        opening.epoch(),
        rows -> rows.forEach(row -> replay.addOpeningBalance(row.wallet(), row.balance())));
    replayFeed(opening.feedCursor());
    balanceOrigin = BalanceOrigin.AUDIT_START;
  }

  private void replayFeed(Cursor until) throws IOException {
    EventPage page;
    do {
      page =
          bank.execute(
              BankCalls.readFeed(replay.getNextCursor(), until, Validation.MAX_BATCH_SIZE));
      replay.applyEvents(page.events());
    } while (page.hasMore());
  }
}
