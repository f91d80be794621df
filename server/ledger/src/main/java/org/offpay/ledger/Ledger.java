package org.offpay.ledger;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.WalletProfile;
import org.offpay.ledger.api.command.ApplyTransfer;
import org.offpay.ledger.api.command.IssueAllowance;
import org.offpay.ledger.api.query.ExpiryState;
import org.offpay.ledger.api.query.ListAccountEvents;
import org.offpay.ledger.api.query.ListDeniedAllowances;
import org.offpay.ledger.api.query.ListPayments;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadNames;
import org.offpay.ledger.api.query.ReadSnapshotCredits;
import org.offpay.ledger.api.query.ReadSnapshotDigest;
import org.offpay.ledger.api.query.ReadSnapshotFunds;
import org.offpay.ledger.api.query.ReadSnapshotRows;
import org.offpay.ledger.api.query.ReadSnapshotSummary;
import org.offpay.ledger.api.query.ReadStatement;
import org.offpay.ledger.api.query.ReadWalletReferences;
import org.offpay.ledger.api.query.ScanQuery;
import org.offpay.ledger.api.query.ScanStatement;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.ledger.api.query.SnapshotQuery;
import org.offpay.ledger.api.query.SumStatement;
import org.offpay.ledger.store.Archive;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;

/**
 * One replica of a shard's state. One thread applies the log; any thread may read. Reads of memory
 * and single rows share a lock with the log, and scans run outside it.
 *
 * <p>An exception from {@link #apply} means a storage failure or a broken invariant. The entry may
 * then be half applied, so the ledger refuses every later call.
 */
public final class Ledger {
  private static final long UNSHARED_ACCOUNT_BYTES = 64 << 20;

  private final SummaryCache summaries = new SummaryCache();
  private final ReentrantLock lock = new ReentrantLock();
  private final RequestHandlers scanHandlers = new RequestHandlers();
  private final Shard shard;
  private final RowStore rows;
  private final Archive archive;
  private @Nullable Throwable failure;

  private Ledger(Shard shard, RowStore rows, Archive archive) {
    this.shard = shard;
    this.rows = rows;
    this.archive = archive;
    scanHandlers.add(ReadFeed.class, query -> openArchive().readFeed(query));
    scanHandlers.add(
        ReadStatement.class,
        query -> openArchive().readStatement(query, getFirstPostedSerial(query.wallet())));
    scanHandlers.add(
        ScanStatement.class,
        query ->
            new StatementScan(openArchive(), query, getFirstPostedSerial(query.wallet()))
                .readPage());
    scanHandlers.add(SumStatement.class, this::sumStatement);
    scanHandlers.add(ReadNames.class, this::readNames);
    scanHandlers.add(ListAccountEvents.class, query -> openArchive().listAccountEvents(query));
    scanHandlers.add(
        ReadWalletReferences.class,
        query ->
            readProfileTexts(query.wallets(), WalletProfile::externalReference)
                .toArray(String[]::new));
    scanHandlers.add(ListDeniedAllowances.class, this::listDeniedAllowances);
    scanHandlers.add(ListPayments.class, query -> openArchive().listPayments(query));
    scanHandlers.add(
        ReadSnapshotSummary.class,
        query -> readCut(query, cut -> summaries.getSummary(query.epoch(), cut::readSummary)));
    scanHandlers.add(ReadSnapshotFunds.class, query -> readCut(query, cut -> cut.readFunds(query)));
    scanHandlers.add(ReadSnapshotRows.class, query -> readCut(query, cut -> cut.readRows(query)));
    scanHandlers.add(
        ReadSnapshotCredits.class, query -> readCut(query, cut -> cut.readCredits(query)));
    scanHandlers.add(
        ReadSnapshotDigest.class, query -> readCut(query, SnapshotQueries::readDigest));
  }

  /** Opens a ledger with memory of its own, which needs no {@link #releaseMemory}. */
  public static Ledger open(int shard, int foundingShardCount, RowStore rows, Archive archive) {
    return open(
        shard,
        foundingShardCount,
        rows,
        archive,
        new LedgerMemory(Long.MAX_VALUE, UNSHARED_ACCOUNT_BYTES));
  }

  /**
   * Opens the state that a {@link #flush} left in the store, or a new shard on an empty store.
   *
   * @param foundingShardCount the shard count at the cluster's creation, equal on all replicas
   */
  public static Ledger open(
      int shard, int foundingShardCount, RowStore rows, Archive archive, LedgerMemory memory) {
    ShardRow stored = ShardRow.read(rows);
    if (stored == null) {
      stored = ShardRow.createEmpty(shard, Math.max(foundingShardCount, shard + 1));
    } else if (stored.shard() != shard) {
      throw new IllegalStateException("the store holds shard " + stored.shard() + ", not " + shard);
    }
    ResidentState resident = new ResidentState(rows, memory);
    try {
      resident.load();
      return new Ledger(new Shard(stored, rows, archive, resident), rows, archive);
    } catch (RuntimeException e) {
      resident.close();
      throw e;
    }
  }

  /**
   * Returns the ledger's pages to its {@link LedgerMemory}. A later call that needs an allowance or
   * an account throws {@link java.util.concurrent.RejectedExecutionException}.
   */
  public void releaseMemory() {
    lock.lock();
    try {
      shard.resident.close();
    } finally {
      lock.unlock();
    }
  }

  /**
   * Applies the next committed entry, the remaining bytes of the array-backed {@code encodedEntry}.
   */
  public EntryResult apply(ByteBuffer encodedEntry) {
    LogEntry entry = LogEntry.decode(encodedEntry);
    return callLocked(
        () -> {
          try {
            return shard.apply(entry);
          } catch (RuntimeException | Error e) {
            failure = e;
            throw e;
          }
        });
  }

  /** Returns the highest entry format that the shard has applied. Does not wait for the lock. */
  public int getAppliedFormatVersion() {
    return shard.format.getVersion();
  }

  /** Does not wait for the lock. */
  public ClockState getClockState() {
    return shard.clock.getState();
  }

  public ExpiryState getExpiryState() {
    return callLocked(shard.expiry::getState);
  }

  /** Answers from the entries applied so far. The caller waits for a read index first. */
  public Reply query(Query<?> query) {
    return query instanceof ScanQuery
        ? scanHandlers.handle(query)
        : callLocked(() -> shard.handlers.handle(query));
  }

  /** Compares {@code payments} with the live allowances and recent decisions. Reads only memory. */
  public PaymentScreening screenPayments(byte[] payments) {
    return findRecentDecisions(payments, screenAllowances(payments));
  }

  /** Like {@link #screenPayments}, but returns null instead of waiting for the lock. */
  public @Nullable PaymentScreening tryScreenPayments(byte[] payments) {
    PaymentScreening screening = tryScreenAllowances(payments);
    return screening == null ? null : findRecentDecisions(payments, screening);
  }

  /** Like {@link #screenPayments}, but looks up no decision. */
  public PaymentScreening screenAllowances(byte[] payments) {
    return callLocked(() -> shard.settlement.screenPayments(new PaymentView(payments)));
  }

  /** Like {@link #screenAllowances}, but returns null instead of waiting for the lock. */
  public @Nullable PaymentScreening tryScreenAllowances(byte[] payments) {
    if (!lock.tryLock()) {
      return null;
    }
    try {
      return screenAllowances(payments);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Reads up to {@code limit} retained records of the archive from {@code fromIndex} on, but none
   * that is more than {@code maxDistance} records before its end.
   */
  public ArchivePage readLatestRecords(long fromIndex, long maxDistance, int limit) {
    return openArchive().readLatestRecords(fromIndex, maxDistance, limit);
  }

  private PaymentScreening findRecentDecisions(byte[] batch, PaymentScreening screening) {
    PaymentView payments = new PaymentView(batch);
    for (int index = -1; (index = screening.decidedIndexes().nextSetBit(index + 1)) >= 0; ) {
      PaymentView payment = payments.moveTo(index);
      byte[] record = archive.findRecentDecision(payment.getPayer(), payment.getSerial());
      screening.possibleCopyIndexes().set(index, record == null);
      screening.decisions()[index] = payment.matchDecision(record);
    }
    return screening;
  }

  /**
   * Returns the packed decision for each payment that is a copy of a recorded one, and {@link
   * Decision#NONE} for those that must go through the log. Recorded decisions are immutable, so
   * this needs no read index. Once {@code isOverdue}, the remaining lookups give {@link
   * Decision#DEFERRED}, as does a record that the replica is still fetching.
   */
  public long[] findStoredDecisions(
      byte[] payments, PaymentScreening screening, BooleanSupplier isOverdue) {
    PaymentView payment = new PaymentView(payments);
    long[] decisions = screening.decisions();

    int[] candidates =
        callLocked(() -> shard.settlement.excludeRetired(payment, screening.possibleCopyIndexes()));
    for (int index : candidates) {
      decisions[index] =
          isOverdue.getAsBoolean()
                  && callLocked(() -> shard.settlement.isSerialClosed(payment.moveTo(index)))
              ? Decision.DEFERRED
              : findStoredDecision(payment.moveTo(index));
    }
    return decisions;
  }

  /**
   * Reads the record of the serial of {@code signedPayment}, if there is one.
   *
   * @throws Archive.UnavailableException if the replica is still fetching it
   */
  public void requireStoredDecision(byte[] signedPayment) {
    ArchiveQueries.findDecision(archive, new PaymentView(signedPayment));
  }

  private long findStoredDecision(PaymentView payment) {
    try {
      return payment.matchDecision(ArchiveQueries.findDecision(archive, payment));
    } catch (Archive.UnavailableException e) {
      return Decision.DEFERRED;
    }
  }

  /** Returns whether the wallet has used the command's sequence, so that it issues nothing new. */
  public boolean isSequenceUsed(IssueAllowance command) {
    return command.authorization().requestSequence()
        <= callLocked(() -> shard.requests.getLatestSequence(command.wallet()));
  }

  /** Does part of the work of the next {@link #flush}, and returns how many rows are left to it. */
  public int flushOldestRows(int maxCount) {
    return callLocked(() -> shard.resident.flushOldest(maxCount));
  }

  /** Writes all state to the store, then calls {@code capture} before anything can change it. */
  public <T> T flush(Supplier<T> capture) {
    return callLocked(
        () -> {
          shard.flush();
          return capture.get();
        });
  }

  /** Gives a restore the state under the lock. */
  <T> T callWithShard(Function<Shard, T> operation) {
    return callLocked(() -> operation.apply(shard));
  }

  RowStore getRows() {
    return rows;
  }

  /** Returns the shard's clocks and counters. */
  public ShardState getState() {
    return callLocked(shard::getState);
  }

  /** Returns the shard's time at its latest double spend or overspend, or 0. */
  public long getLatestFraudMillis() {
    return callLocked(() -> new PaymentCounts(rows, shard.format).readLatestFraudMillis());
  }

  /** Returns the outbox status for every shard, in order of shard number. */
  public List<OutboxStatus> listOutboxes() {
    return callLocked(shard.transfers::listOutboxes);
  }

  /** Returns the oldest unacknowledged batch for a destination, ready to send, or null. */
  public @Nullable ApplyTransfer getNextTransfer(int destinationShard) {
    return callLocked(() -> Optional.ofNullable(shard.getNextTransfer(destinationShard)))
        .orElse(null);
  }

  /**
   * Returns whether allowances await release, retirement or indexing, which further entries
   * perform.
   */
  public boolean isMaintenanceDue() {
    return callLocked(
        () -> shard.allowances.isMaintenanceDue() || shard.deniedAllowances.isBackfillDue());
  }

  /** Takes the lock for one row at a time, so that a long page does not delay the log. */
  private Stream<String> readProfileTexts(long[] wallets, Function<WalletProfile, String> field) {
    return Arrays.stream(wallets)
        .mapToObj(wallet -> callLocked(() -> shard.wallets.readProfileText(wallet, field)));
  }

  private ReadNames.Result readNames(ReadNames query) {
    return new ReadNames.Result(
        readProfileTexts(query.wallets(), WalletProfile::displayName).toList(),
        query.deviceIds().stream()
            .map(id -> callLocked(() -> shard.devices.findName(query.deviceOwner(), id)).orElse(""))
            .toList());
  }

  /** A wallet pays only on its home shard, so elsewhere its posting list has all of its records. */
  private SumStatement.Result sumStatement(SumStatement query) {
    long wallet = query.wallet().value();
    return new StatementSum(
            openArchive(),
            query,
            block -> callLocked(() -> shard.feed.getTotals().findSummary(block, wallet)))
        .sumPage();
  }

  private long getFirstPostedSerial(WalletId wallet) {
    return wallet.shard() != shard.number
        ? 0
        : callLocked(() -> shard.feed.getFirstPostedSerial(wallet));
  }

  private ArchiveQueries openArchive() {
    return callLocked(
        () ->
            shard.feed.openQueries(
                (wallet, index) -> callLocked(() -> shard.feed.findNote(wallet, index))));
  }

  private ListDeniedAllowances.Result listDeniedAllowances(ListDeniedAllowances query) {
    return DeniedAllowances.collectPages(
        query.limit(),
        callLocked(shard.clock::getConfirmedTimeMillis),
        fromKey -> callLocked(() -> shard.deniedAllowances.readPage(fromKey)));
  }

  private <R> R readCut(SnapshotQuery<R> query, Function<SnapshotQueries, R> reader) {
    R result = rows.readCut(query.epoch(), cut -> reader.apply(new SnapshotQueries(cut)));
    if (result == null) {
      throw new RefusalException(
          RefusalCode.SNAPSHOT_MISSING, "this replica holds no cut for epoch " + query.epoch());
    }
    return result;
  }

  private <T> T callLocked(Supplier<T> operation) {
    lock.lock();
    try {
      if (failure != null) {
        throw new IllegalStateException("the ledger stopped after a failed log entry", failure);
      }
      return operation.get();
    } finally {
      lock.unlock();
    }
  }
}
