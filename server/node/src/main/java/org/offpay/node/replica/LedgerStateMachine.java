package org.offpay.node.replica;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.ReplicaUnavailableException;
import org.offpay.consensus.ReplicatedStateMachine;
import org.offpay.consensus.SharedFileSource;
import org.offpay.ledger.EntryResult;
import org.offpay.ledger.Ledger;
import org.offpay.ledger.LedgerMemory;
import org.offpay.ledger.LogEntryEncoder;
import org.offpay.ledger.api.query.ExpiryState;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.node.proposal.ProposedEntry;
import org.offpay.node.proposal.Proposer;
import org.offpay.storage.ShardStore;
import org.offpay.storage.SnapshotVerifier;
import org.offpay.storage.StoreLimits;
import org.offpay.storage.archive.SegmentSource;
import org.offpay.storage.engine.DatabaseEnvironment;
import org.offpay.storage.engine.StorageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a ledger and its store to a Raft group. */
final class LedgerStateMachine implements ReplicatedStateMachine<ProposedEntry>, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerStateMachine.class);

  /** A step holds the ledger's lock for about a millisecond. */
  private static final int FLUSH_STEP_ROWS = 4096;

  private static final long FLUSH_STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private final int shard;
  private final int foundingShardCount;
  private final DatabaseEnvironment environment;
  private final LedgerMemory memory;
  private final Path storeDirectory;
  private final StoreLimits storeLimits;
  private final Proposer proposer;
  private final TimeLowerBound timeLowerBound;
  private volatile ShardStore store;
  private volatile Ledger ledger;
  private volatile ShardState state;
  private volatile ExpiryState expiryState;

  /** When the latest applied entry was proposed, or null if another leader proposed it. */
  private volatile @Nullable Long timeReadAtNanos;

  private volatile BooleanSupplier leadershipCondition = () -> true;
  private volatile SegmentSource segmentSource = SegmentSource.NONE;
  private boolean isLeader;
  private long currentIndex;

  LedgerStateMachine(
      int shard,
      int foundingShardCount,
      DatabaseEnvironment environment,
      LedgerMemory memory,
      Path storeDirectory,
      Proposer proposer,
      TimeLowerBound timeLowerBound,
      StoreLimits storeLimits)
      throws IOException {
    this.storeLimits = storeLimits;
    this.timeLowerBound = timeLowerBound;
    this.shard = shard;
    this.foundingShardCount = foundingShardCount;
    this.environment = environment;
    this.memory = memory;
    this.storeDirectory = storeDirectory;
    this.proposer = proposer;
    openLedger(ShardStore.createEmpty(environment, storeLimits, storeDirectory));
  }

  /** Returns the current ledger. Loading a snapshot replaces it, so callers do not keep it. */
  Ledger getLedger() {
    return ledger;
  }

  /** Returns the index of the entry that is being applied. Only for the thread that applies it. */
  long getCurrentIndex() {
    return currentIndex;
  }

  ShardStore getStore() {
    return store;
  }

  /** Returns the state after the last run of entries, without waiting for the ledger's lock. */
  ShardState getState() {
    return state;
  }

  /** As {@link #getState}. */
  ExpiryState getExpiryState() {
    return expiryState;
  }

  /** Returns whether the shard's time is known to be at most {@code maxAgeNanos} old. */
  boolean hasCurrentTime(long maxAgeNanos) {
    Long readAtNanos = timeReadAtNanos;
    return readAtNanos != null && System.nanoTime() - readAtNanos <= maxAgeNanos;
  }

  @Override
  public int getLatestEntryFormat() {
    return LogEntryEncoder.LATEST_FORMAT;
  }

  @Override
  public void applyEntry(long index, ByteBuffer data, @Nullable ProposedEntry proposal) {

    currentIndex = index;
    long startNanos = System.nanoTime();
    EntryResult result;
    try {
      store.requireHealthy();
      result = ledger.apply(data);
    } catch (RuntimeException | Error e) {
      if (proposal != null) {
        proposal.fail(
            new ReplicaUnavailableException(
                ReplicaUnavailableException.Reason.NOT_LEADER,
                "the replica failed at log index " + index));
      }
      throw e;
    }

    timeReadAtNanos = proposal == null ? null : proposal.getProposedAtNanos();
    if (proposal != null) {
      proposal.recordStages(startNanos);
      proposal.complete(result);
    }
  }

  @Override
  public void finishBatch() {
    timeLowerBound.recordTime(
        ledger.getClockState().confirmedMillis(), BootClock.SYSTEM.getUptimeMillis());
    state = ledger.getState();
    expiryState = ledger.getExpiryState();
    if (isLeader && ledger.isMaintenanceDue()) {
      proposer.requestTick();
    }
  }

  @Override
  public void prepareSnapshot() {
    try {
      // Ends early if the log changes rows faster than this writes them.
      int previousCount = Integer.MAX_VALUE;
      int remainingCount;
      while ((remainingCount = ledger.flushOldestRows(FLUSH_STEP_ROWS)) > 0
          && remainingCount < previousCount) {
        previousCount = remainingCount;
        LockSupport.parkNanos(FLUSH_STEP_INTERVAL_NANOS);
      }
    } catch (StorageException | RejectedExecutionException e) {
      LOGGER.debug("The store of shard {} is being replaced, or has failed", shard, e);
    }
  }

  @Override
  public CompletableFuture<Map<Path, Long>> saveSnapshot(Path directory) {
    return ledger.flush(() -> store.saveSnapshot(directory));
  }

  @Override
  public void loadSnapshot(Path directory) throws IOException {
    close();
    openLedger(ShardStore.restoreSnapshot(environment, storeLimits, storeDirectory, directory));
  }

  @Override
  public void verifySnapshotFile(Path directory, String name) throws IOException {
    SnapshotVerifier.verifyFile(directory, name, storeLimits);
  }

  @Override
  public boolean isSharedFile(String name, long sizeBytes) {
    return SnapshotVerifier.isSharedFile(name, sizeBytes, storeLimits);
  }

  @Override
  public Optional<Path> findSharedFileDirectory() {
    return new ReplicaDirectory(requireNonNull(storeDirectory.getParent())).findArchiveSource();
  }

  @Override
  public void setSharedFileSource(SharedFileSource source) {
    segmentSource = source::requestFile;
    store.setSegmentSource(segmentSource);
  }

  @Override
  public boolean isVerifiedOnRead(String name) {
    return SnapshotVerifier.isVerifiedOnRead(name);
  }

  @Override
  public void scrubFiles(LongConsumer rateLimiter) {
    store.scrubFiles(rateLimiter);
  }

  @Override
  public void onLeaderStart(long term) {
    isLeader = true;
    store.setArchiveCached(true);
    proposer.startTerm();
  }

  void setLeadershipCondition(BooleanSupplier condition) {
    leadershipCondition = condition;
  }

  @Override
  public boolean acceptsLeadership() {
    return leadershipCondition.getAsBoolean();
  }

  @Override
  public boolean hasStalledRead() {
    return environment.getReadWatchdog().hasStalledRead();
  }

  @Override
  public void onLeaderStop() {
    isLeader = false;
    store.setArchiveCached(false);
  }

  @Override
  public void onFailure(Throwable cause) {
    LOGGER.error("The replica of shard {} has stopped", shard, cause);
  }

  private void openLedger(ShardStore openedStore) {
    store = openedStore;
    store.setSegmentSource(segmentSource);
    ledger = Ledger.open(shard, foundingShardCount, store.getRows(), store.getArchive(), memory);
    state = ledger.getState();
    expiryState = ledger.getExpiryState();
  }

  @Override
  public void close() {
    store.close();
    ledger.releaseMemory();
  }
}
