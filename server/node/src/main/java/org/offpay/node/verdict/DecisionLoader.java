package org.offpay.node.verdict;

import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.ArchivePage;
import org.offpay.ledger.Ledger;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.store.Archive;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the end of a replica's archive, and stores each decision in the table. After a start or a
 * snapshot it reads the latest records from disk, and later new ones from memory. The apply thread
 * never waits for it.
 */
final class DecisionLoader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DecisionLoader.class);

  private static final int PAGE_RECORD_COUNT = 2_048;
  private static final long POLL_INTERVAL_MILLIS = 100;

  /** The archive finds the copies of this many latest records without the disk. */
  private static final long MAX_CURRENT_LAG = 32_768;

  private final Supplier<Ledger> ledgerSource;
  private final DecisionTable table;
  private final LongSupplier maxRecordCount;
  private final ScheduledExecutorService executor;
  private final PaymentKey.Hasher hasher = new PaymentKey.Hasher();

  private long nextIndex;

  /** Where to continue once the replica has fetched a skipped segment, or -1. */
  private long skippedIndex = -1;

  private volatile @Nullable Ledger loadedLedger;
  private volatile boolean isClosed;

  /** Starts at most {@code maxRecordCount} before the end. {@code executor} has one thread. */
  DecisionLoader(
      Supplier<Ledger> ledgerSource,
      DecisionTable table,
      LongSupplier maxRecordCount,
      ScheduledExecutorService executor) {
    this.ledgerSource = ledgerSource;
    this.table = table;
    this.maxRecordCount = maxRecordCount;
    this.executor = executor;
    executor.execute(this::runStep);
  }

  /** Returns whether the table has all but the very latest decisions of the current ledger. */
  @SuppressWarnings("ReferenceEquality")
  boolean isCurrent() {
    return loadedLedger == ledgerSource.get();
  }

  private void runStep() {
    if (isClosed) {
      return;
    }
    long delayMillis = POLL_INTERVAL_MILLIS;
    try {
      rewindIfFetched();
      delayMillis = loadPage() > 0 ? 0 : POLL_INTERVAL_MILLIS;
    } catch (Archive.UnavailableException e) {
      skippedIndex = skippedIndex < 0 ? nextIndex : skippedIndex;
      nextIndex = Long.MAX_VALUE;
    } catch (RuntimeException e) {
      // The store reports its own failure, which stops the replica.
      LOGGER.debug("Cannot read the archive at index {}", nextIndex, e);
    }
    try {
      executor.schedule(this::runStep, delayMillis, TimeUnit.MILLISECONDS);
    } catch (RejectedExecutionException e) {
      isClosed = true;
    }
  }

  private void rewindIfFetched() {
    if (skippedIndex < 0) {
      return;
    }
    try {
      ledgerSource
          .get()
          .readLatestRecords(skippedIndex, maxRecordCount.getAsLong(), PAGE_RECORD_COUNT);
      nextIndex = skippedIndex;
      skippedIndex = -1;
      loadedLedger = null;
    } catch (Archive.UnavailableException e) {
      LOGGER.trace("The archive at index {} is not fetched yet", skippedIndex);
    }
  }

  /** Returns the number of records after the page. */
  private long loadPage() {
    Ledger ledger = ledgerSource.get();
    ArchivePage page =
        ledger.readLatestRecords(nextIndex, maxRecordCount.getAsLong(), PAGE_RECORD_COUNT);
    for (byte[] record : page.records()) {
      if (record[0] == FeedCodec.PAYMENT_TAG) {
        table.storeDecision(
            hasher.computeKey(record, FeedCodec.PAYMENT_OFFSET),
            FeedCodec.getPackedDecision(record));
      }
    }
    nextIndex = page.nextIndex();
    if (page.remainingCount() <= MAX_CURRENT_LAG) {
      loadedLedger = ledger;
    }
    return page.remainingCount();
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
