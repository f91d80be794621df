package org.offpay.storage.rows;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.offpay.storage.engine.Database;
import org.offpay.storage.engine.Table;

/** The row writes between two freezes. */
final class RowGeneration {
  /** The heap cost of a map entry, an {@code Optional} and two array headers. */
  private static final int ENTRY_OVERHEAD_BYTES = 96;

  /** An empty value is a tombstone. */
  private final NavigableMap<byte[], Optional<byte[]>> overlay =
      new TreeMap<>(Arrays::compareUnsigned);

  private final DeferredRows deferredRows = new DeferredRows();
  private long overlayBytes;

  void writeRow(byte[] key, byte @Nullable [] value) {
    Optional<byte[]> previous = overlay.put(key, Optional.ofNullable(value));
    overlayBytes += value == null ? 0 : value.length;
    if (previous == null) {
      overlayBytes += ENTRY_OVERHEAD_BYTES + key.length;
    } else if (previous.isPresent()) {
      overlayBytes -= previous.get().length;
    }
  }

  void writeDeferred(byte[] key, byte @Nullable [] value) {
    deferredRows.addRow(key, value);
  }

  NavigableMap<byte[], Optional<byte[]>> getOverlay() {
    return overlay;
  }

  long getSizeBytes() {
    return overlayBytes + deferredRows.getSizeBytes();
  }

  void writeTo(Database database) {
    database.ingestRows(
        Table.ROWS,
        writer -> overlay.forEach((key, value) -> writer.writeRow(key, value.orElse(null))));
    database.ingestRows(Table.ROWS, deferredRows::writeSorted);
  }
}
