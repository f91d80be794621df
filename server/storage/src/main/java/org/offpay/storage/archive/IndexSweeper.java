package org.offpay.storage.archive;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.offpay.ledger.store.RowReader;
import org.offpay.storage.engine.BackgroundWriter;
import org.offpay.storage.engine.ColumnFamily;
import org.offpay.storage.engine.Database;
import org.offpay.storage.engine.SortedFileWriter;
import org.offpay.storage.engine.StoreHealth;

/**
 * Deletes the index rows of truncated records. A sweep reads both indexes whole, so it starts only
 * when a fixed share of them is obsolete, which makes its cost constant per record. It needs no
 * ordering with the store's other writes, because a deleted key is never written again.
 */
public final class IndexSweeper implements AutoCloseable {
  private static final int MAX_LIVE_RECORDS_PER_OBSOLETE_RECORD = 3;

  private final Database database;
  private final BackgroundWriter writer;
  private final long minObsoleteCount;
  private CompletableFuture<Void> lastSweep = CompletableFuture.completedFuture(null);
  private volatile long sweptPosition;

  public IndexSweeper(
      Database database, long sweptPosition, long minObsoleteCount, StoreHealth health) {
    this.database = database;
    this.sweptPosition = sweptPosition;
    this.minObsoleteCount = minObsoleteCount;
    writer = new BackgroundWriter("store-sweeper", health);
  }

  /** Returns the start of the archive as of the last completed sweep. */
  public long getSweptPosition() {
    return sweptPosition;
  }

  void sweepIfDue(long startPosition, long endPosition) {
    long obsoleteCount = startPosition - sweptPosition;
    if (lastSweep.isDone()
        && obsoleteCount >= minObsoleteCount
        && obsoleteCount * MAX_LIVE_RECORDS_PER_OBSOLETE_RECORD >= endPosition - startPosition) {
      lastSweep =
          writer.submitWrite(
              "sweep the archive indexes",
              () -> {
                sweepTable(
                    ColumnFamily.SERIALS,
                    (key, value) -> SerialRows.decodeLastPosition(key, value) < startPosition);
                sweepTable(
                    ColumnFamily.POSTINGS,
                    (key, value) -> IndexCodec.decodeLastPosition(value) < startPosition);
                sweptPosition = startPosition;
              });
    }
  }

  private void sweepTable(ColumnFamily table, BiPredicate<byte[], byte[]> isObsolete) {
    database.ingestRows(table, tombstones -> writeTombstones(table, isObsolete, tombstones));
    database.compactTable(table);
  }

  private void writeTombstones(
      ColumnFamily table, BiPredicate<byte[], byte[]> isObsolete, SortedFileWriter tombstones) {
    RowReader rows = database.createReader(table);
    rows.scan(
        new byte[0],
        IndexCodec.encodeKey(Long.MAX_VALUE, Long.MAX_VALUE),
        (key, value) -> {
          if (isObsolete.test(key, value)) {
            tombstones.writeRow(key, null);
          }
          return true;
        });
  }

  @Override
  public void close() {
    writer.close();
  }
}
