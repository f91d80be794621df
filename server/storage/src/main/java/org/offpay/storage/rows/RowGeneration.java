package org.offpay.storage.rows;

import org.jspecify.annotations.Nullable;
import org.offpay.storage.engine.ColumnFamily;
import org.offpay.storage.engine.Database;

/** The row writes between two freezes. */
final class RowGeneration {
  private final IndexedRows overlay = new IndexedRows();
  private final PackedRows deferredRows = new PackedRows();

  void writeRow(byte[] key, byte @Nullable [] value) {
    overlay.writeRow(key, value);
  }

  void writeDeferred(byte[] key, byte @Nullable [] value) {
    deferredRows.addRow(key, value);
  }

  IndexedRows getOverlay() {
    return overlay;
  }

  long getSizeBytes() {
    return overlay.getSizeBytes() + deferredRows.getSizeBytes();
  }

  /** Writes a single file, because each file is a sorted run that compaction must merge. */
  void writeTo(Database database) {
    PackedRows rows = overlay.getRows();
    if (deferredRows.getSizeBytes() > 0) {
      // Other threads still read the overlay, but never the deferred rows.
      deferredRows.addAll(rows);
      rows = deferredRows;
    }
    database.ingestRows(ColumnFamily.ROWS, rows::writeSorted);
  }
}
