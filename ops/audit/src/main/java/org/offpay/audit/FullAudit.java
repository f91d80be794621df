package org.offpay.audit;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.AuditDirectory;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.bank.ExportDirectory;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.Validation;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventPage;
import org.offpay.api.snapshot.ReplicaDigests.ReplicaDigest;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.audit.AuditReport.BalanceOrigin;
import org.offpay.audit.AuditReport.Coverage;
import org.offpay.audit.Checkpoint.Header;
import org.offpay.client.BankCalls;

/** Fetches the feed, a snapshot's rows and its replicas' digests, and has them checked. */
public final class FullAudit {
  /** A continued audit reads at least this many verified events again, or a tenth of the new. */
  private static final long MIN_RECHECKED_EVENT_COUNT = 100_000;

  private final BankSession bank;
  private final Violations violations;
  private final Consumer<String> noticeListener;
  private WalletDifferences balances = new WalletDifferences();

  public record Result(Snapshot snapshot, Coverage coverage) {}

  /**
   * Where an audit starts.
   *
   * @param isComplete whether to replay all retained events although there is a checkpoint
   * @param baseline an export with the opening balances, which implies {@code isComplete}
   */
  public record Options(Path checkpointDirectory, boolean isComplete, @Nullable Path baseline) {
    boolean isContinued() {
      return !isComplete && baseline == null;
    }
  }

  /**
   * {@code cursor} is that of the opening balances, and {@code balancesFrom} that of their origin.
   */
  private record Opening(BalanceOrigin origin, Cursor cursor, Cursor balancesFrom) {
    Opening(BalanceOrigin origin, Cursor cursor) {
      this(origin, cursor, cursor);
    }
  }

  public FullAudit(BankSession bank, Violations violations, Consumer<String> noticeListener) {
    this.bank = bank;
    this.violations = violations;
    this.noticeListener = noticeListener;
  }

  /** Audits a new snapshot, and replaces the checkpoint if it finds no violation. */
  public Result auditLedger(Options options) throws IOException {
    Path directory = options.checkpointDirectory();
    Closeable lock = tryLock(directory);
    try (lock;
        FeedReader reader = new FeedReader(this::readPage)) {
      if (lock == null) {
        return auditLedger(
            options, null, null, Path.of(System.getProperty("java.io.tmpdir")), reader);
      }
      Checkpoint checkpoint = new Checkpoint(directory);
      try {
        return auditLedger(
            options, checkpoint, findUsableHeader(checkpoint, options), directory, reader);
      } catch (UnusableCheckpointException e) {
        noticeListener.accept(
            "Auditing all events, because the checkpoint is unusable: " + e.getMessage());
        balances = new WalletDifferences();
        return auditLedger(options, checkpoint, null, directory, reader);
      }
    }
  }

  /**
   * Retention deletes the oldest events and nodes keep few snapshots, so each is read as soon as it
   * has been chosen.
   */
  private Result auditLedger(
      Options options,
      @Nullable Checkpoint checkpoint,
      @Nullable Header saved,
      Path workDirectory,
      FeedReader reader)
      throws IOException {
    try (PaymentLog payments = new PaymentLog(workDirectory)) {
      Snapshot initial = bank.executeScan(BankCalls.takeSnapshot());
      Path baseline = options.baseline();
      Cursor oldest = readOldestCursor();
      boolean isContinued = saved != null && options.isContinued();
      Opening opening;
      FeedReplay replay;
      if (isContinued) {
        replay = new FeedReplay(bank.gateways().bankId(), oldest, balances, payments, violations);
        Cursor cursor = requireNonNull(saved).cursor();
        opening =
            loadCheckpoint(
                requireNonNull(checkpoint), saved, input -> replay.readState(input, cursor));
      } else {
        if (baseline != null) {
          opening = loadBaseline(new ExportDirectory(baseline));
        } else if (oldest.positions().stream().allMatch(position -> position == 0)) {
          opening = new Opening(BalanceOrigin.EMPTY_LEDGER, oldest);
        } else {
          opening =
              saved == null
                  ? loadOpeningRows(initial)
                  : loadCheckpoint(requireNonNull(checkpoint), saved, input -> {});
        }
        EventPage firstPage = readPage(null, initial.feedCursor());
        replay =
            new FeedReplay(
                bank.gateways().bankId(), firstPage.oldestCursor(), balances, payments, violations);
        replay.setOpeningCursor(opening.cursor());
        replay.applyEvents(firstPage.events());
      }
      reader.readEvents(replay.getNextCursor(), initial.feedCursor(), replay::applyEvents);
      List<EventBlocks.Block> sample =
          replay
              .getBlocks()
              .selectSample(
                  Math.max(MIN_RECHECKED_EVENT_COUNT, replay.getEventCount() / 10), oldest);
      long recheckedCount = reader.compareBlocks(sample, initial.feedCursor(), violations);

      Snapshot snapshot = bank.executeScan(BankCalls.takeSnapshot());
      List<ReplicaDigest> replicas =
          bank.executeScan(BankCalls.getReplicaDigests(snapshot.epoch())).replicas();
      compareReplicas(replicas, violations);
      WalletDifferences closingBalances = new WalletDifferences();
      bank.readSnapshotRows(
          snapshot.epoch(),
          rows -> {
            rows.forEach(replay::addClosingRow);
            rows.forEach(row -> closingBalances.addAmount(row.wallet(), row.balance()));
          });
      reader.readEvents(replay.getNextCursor(), snapshot.feedCursor(), replay::applyEvents);
      replay.compareWithSnapshot(snapshot);
      if (checkpoint != null && violations.getCount() == 0) {
        checkpoint.writeState(
            new Header(
                bank.gateways().bankId().toString(),
                snapshot.feedCursor(),
                opening.origin(),
                opening.balancesFrom()),
            closingBalances,
            replay::writeState);
      }
      return new Result(
          snapshot,
          new Coverage(
              replay.getEventCount(),
              replay.getSignatureCount(),
              replicas.size(),
              opening.origin(),
              opening.balancesFrom(),
              isContinued ? opening.cursor() : null,
              recheckedCount));
    }
  }

  private @Nullable Closeable tryLock(Path directory) {
    try {
      return new AuditDirectory(directory).acquireLock();
    } catch (IOException e) {
      noticeListener.accept("Auditing all events without a checkpoint; see --checkpoint: " + e);
      return null;
    }
  }

  /** A checkpoint beyond the end of the feed fails the audit: verified events have disappeared. */
  private @Nullable Header findUsableHeader(Checkpoint checkpoint, Options options)
      throws IOException {
    Header header;
    try {
      header = checkpoint.findHeader().orElse(null);
    } catch (IOException e) {
      throw new UnusableCheckpointException(e.toString());
    }
    if (header == null) {
      return null;
    }
    if (!header.bankId().equals(bank.gateways().bankId().toString())) {
      throw new UnusableCheckpointException("it is of bank " + header.bankId());
    }
    if (!Checkpoint.hasReached(header.cursor(), readOldestCursor())) {
      throw new UnusableCheckpointException("retention has deleted events after it");
    }
    try {
      readPage(header.cursor(), header.cursor());
    } catch (ApiException e) {
      if (!e.hasCode(ErrorCode.CURSOR_LOST) && !e.hasCode(ErrorCode.INVALID_REQUEST)) {
        throw e;
      }
      if (e.hasCode(ErrorCode.INVALID_REQUEST) && options.isContinued()) {
        violations.addViolation(
            "the feed lacks events that an earlier audit verified: " + e.getProblem().detail());
      }
      throw new UnusableCheckpointException(e.getProblem().detail());
    }
    return header;
  }

  private Opening loadCheckpoint(
      Checkpoint checkpoint, Header header, Checkpoint.StateReader reader)
      throws UnusableCheckpointException {
    try {
      checkpoint.readState(balances, reader);
    } catch (IOException e) {
      throw new UnusableCheckpointException(e.toString());
    }
    return new Opening(header.origin(), header.cursor(), header.balancesFrom());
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
    bank.readSnapshotRows(
        initial.epoch(),
        rows -> rows.forEach(row -> balances.addAmount(row.wallet(), row.balance())));
    return new Opening(BalanceOrigin.AUDIT_START, initial.feedCursor());
  }

  private Cursor readOldestCursor() throws IOException {
    return bank.execute(BankCalls.readFeed(null, null, 1)).oldestCursor();
  }

  private EventPage readPage(@Nullable Cursor cursor, Cursor until) throws IOException {
    return bank.executeBatch(BankCalls.readFeed(cursor, until, Validation.MAX_BATCH_SIZE));
  }

  private static final class UnusableCheckpointException extends IOException {
    private static final long serialVersionUID = 1;

    UnusableCheckpointException(String cause) {
      super(cause);
    }
  }
}
