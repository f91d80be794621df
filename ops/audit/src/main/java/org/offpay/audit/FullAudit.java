package org.offpay.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.bank.ExportDirectory;
import org.offpay.api.Validation;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventPage;
import org.offpay.api.snapshot.ReplicaDigests.ReplicaDigest;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.audit.AuditReport.BalanceOrigin;
import org.offpay.audit.AuditReport.Coverage;
import org.offpay.client.BankCalls;

/** Fetches the feed, a snapshot's rows and its replicas' digests, and has them checked. */
public final class FullAudit {
  private final BankSession bank;
  private final Violations violations;
  private final WalletDifferences balances = new WalletDifferences();

  public record Result(Snapshot snapshot, Coverage coverage) {}

  private record Opening(BalanceOrigin origin, Cursor cursor) {}

  public FullAudit(BankSession bank, Violations violations) {
    this.bank = bank;
    this.violations = violations;
  }

  /**
   * Audits a new snapshot. Retention deletes the oldest events and nodes keep few snapshots, so
   * each is read as soon as it has been chosen.
   */
  public Result auditLedger(@Nullable Path baseline) throws IOException {
    try (PaymentLog payments = new PaymentLog()) {
      return auditLedger(baseline, payments);
    }
  }

  private Result auditLedger(@Nullable Path baseline, PaymentLog payments) throws IOException {
    Snapshot initial = bank.executeScan(BankCalls.takeSnapshot());
    Opening opening =
        baseline == null ? loadOpeningRows(initial) : loadBaseline(new ExportDirectory(baseline));
    EventPage firstPage = readPage(null, initial);
    FeedReplay replay =
        new FeedReplay(
            bank.gateways().bankId(), firstPage.oldestCursor(), balances, payments, violations);
    replay.setOpeningCursor(opening.cursor());
    replay.applyEvents(firstPage.events());
    replayFeed(replay, initial);

    Snapshot snapshot = bank.executeScan(BankCalls.takeSnapshot());
    List<ReplicaDigest> replicas =
        bank.executeScan(BankCalls.getReplicaDigests(snapshot.epoch())).replicas();
    compareReplicas(replicas, violations);
    bank.readSnapshotRows(snapshot.epoch(), rows -> rows.forEach(replay::addClosingRow));
    replayFeed(replay, snapshot);
    replay.compareWithSnapshot(snapshot);

    return new Result(
        snapshot,
        new Coverage(
            replay.getEventCount(),
            replay.getSignatureCount(),
            replicas.size(),
            opening.origin(),
            opening.cursor()));
  }

  static void compareReplicas(List<ReplicaDigest> replicas, Violations violations) {
    Map<Integer, ReplicaDigest> firstByShard = new HashMap<>();
    Map<Integer, List<ReplicaDigest>> failuresByNode = new TreeMap<>();
    for (ReplicaDigest replica : replicas) {
      String name = "the replica of shard " + replica.shard() + " on node " + replica.node();
      if (replica.digest() == null) {
        failuresByNode.computeIfAbsent(replica.node(), node -> new ArrayList<>()).add(replica);
        continue;
      }
      ReplicaDigest first = firstByShard.computeIfAbsent(replica.shard(), shard -> replica);
      if (!Objects.equals(replica.digest(), first.digest())) {
        violations.addViolation(name + " differs from the one on node " + first.node());
      }
    }
    failuresByNode.forEach(
        (node, failures) ->
            violations.addViolation(
                "the replicas of shards %s on node %d could not be compared: %s"
                    .formatted(
                        failures.stream().map(ReplicaDigest::shard).toList(),
                        node,
                        failures.get(0).error())));
  }

  private Opening loadBaseline(ExportDirectory export) throws IOException {
    ExportDirectory.Manifest manifest = export.readManifest();
    String bankId = bank.gateways().bankId().toString();
    Validation.check(
        manifest.bankId().equals(bankId),
        "the baseline must be of bank " + bankId,
        manifest.bankId());
    export.readBalances(manifest.currency(), balances::addAmount);
    Cursor cursor = Cursor.parse(manifest.feedCursor());
    // Fails if the export includes events that a restore lost.
    bank.execute(BankCalls.readFeed(null, cursor, 1));
    return new Opening(BalanceOrigin.BASELINE, cursor);
  }

  private Opening loadOpeningRows(Snapshot initial) throws IOException {
    Cursor oldest = bank.execute(BankCalls.readFeed(null, null, 1)).oldestCursor();
    if (oldest.positions().stream().allMatch(position -> position == 0)) {
      return new Opening(BalanceOrigin.EMPTY_LEDGER, oldest);
    }
    bank.readSnapshotRows(
        initial.epoch(),
        rows -> rows.forEach(row -> balances.addAmount(row.wallet(), row.balance())));
    return new Opening(BalanceOrigin.AUDIT_START, initial.feedCursor());
  }

  private void replayFeed(FeedReplay replay, Snapshot until) throws IOException {
    EventPage page;
    do {
      page = readPage(replay.getNextCursor(), until);
      replay.applyEvents(page.events());
    } while (page.hasMore());
  }

  private EventPage readPage(@Nullable Cursor cursor, Snapshot until) throws IOException {
    return bank.execute(BankCalls.readFeed(cursor, until.feedCursor(), Validation.MAX_BATCH_SIZE));
  }
}
