package org.offpay.storage.rows;

import org.jspecify.annotations.Nullable;
import org.offpay.storage.engine.Database;
import org.offpay.storage.engine.Table;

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

  void writeTo(Database database) {
    database.ingestRows(Table.ROWS, overlay::writeSorted);
    database.ingestRows(Table.ROWS, deferredRows::writeSorted);
  }
}
