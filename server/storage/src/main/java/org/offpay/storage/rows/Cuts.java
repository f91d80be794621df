package org.offpay.storage.rows;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.store.RowReader;
import org.offpay.storage.engine.Database;

/**
 * The latest cuts of a row store. A dropped cut stays pinned until its last reader has finished.
 */
final class Cuts {
  private static final int MAX_CUT_COUNT = 4;

  private static final class Cut {
    final CompletableFuture<Database.PinnedRows> rows;
    int referenceCount = 1;

    Cut(CompletableFuture<Database.PinnedRows> rows) {
      this.rows = rows;
    }
  }

  private final NavigableMap<Long, Cut> cutsByEpoch = new TreeMap<>();

  synchronized void addCut(long epoch, CompletableFuture<Database.PinnedRows> rows) {
    cutsByEpoch.put(epoch, new Cut(rows));
    if (cutsByEpoch.size() > MAX_CUT_COUNT) {
      releaseCut(cutsByEpoch.pollFirstEntry().getValue());
    }
  }

  <T> @Nullable T readCut(long epoch, Function<RowReader, T> reader) {
    Cut cut = acquireCut(epoch);
    if (cut == null) {
      return null;
    }
    try {
      return reader.apply(cut.rows.join());
    } finally {
      releaseCut(cut);
    }
  }

  private synchronized @Nullable Cut acquireCut(long epoch) {
    Cut cut = cutsByEpoch.get(epoch);
    if (cut != null) {
      cut.referenceCount++;
    }
    return cut;
  }

  private synchronized void releaseCut(Cut cut) {
    if (--cut.referenceCount == 0) {
      cut.rows.thenAccept(Database.PinnedRows::close);
    }
  }
}
