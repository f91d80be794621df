package org.offpay.storage.rows;

import java.util.concurrent.atomic.AtomicBoolean;
import org.offpay.storage.engine.BackgroundWriter;
import org.offpay.storage.engine.Database;
import org.offpay.storage.engine.StoreHealth;
import org.offpay.storage.engine.Table;

/**
 * Merges the rows into one sorted run while the replica is idle. After a bulk import, tiered
 * compaction leaves runs of every size, and the first small write of a storm could start a cascade
 * that rewrites them all. Thread-safe. See journal/settlement-tier.md.
 */
public final class RowCompactor implements AutoCloseable {
  /** Bounds the cost for each written byte. */
  private static final double MIN_UNMERGED_SHARE = 0.2;

  private final Database database;
  private final long checkIntervalBytes;
  private final BackgroundWriter writer;
  private final AtomicBoolean hasCompacted = new AtomicBoolean();
  private long checkedBytes;

  public RowCompactor(Database database, long checkIntervalBytes, StoreHealth health) {
    this.database = database;
    this.checkIntervalBytes = checkIntervalBytes;
    writer = new BackgroundWriter("store-compactor", health);
  }

  /**
   * {@code writtenBytes} counts the rows that the store has written since it was opened. Returns
   * whether a compaction has finished since the last call.
   */
  public synchronized boolean compactIfDue(long writtenBytes) {
    if (writtenBytes - checkedBytes >= checkIntervalBytes) {
      checkedBytes = writtenBytes;
      writer.submitWrite(
          "compact rows",
          () -> {
            if (database.getUnmergedShare(Table.ROWS) >= MIN_UNMERGED_SHARE) {
              database.compactTable(Table.ROWS);
              hasCompacted.set(true);
            }
          });
    }
    return hasCompacted.getAndSet(false);
  }

  @Override
  public void close() {
    writer.close();
  }
}
