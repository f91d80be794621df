package org.offpay.storage.rows;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.store.RowReader;
import org.offpay.ledger.store.RowReader.RowVisitor;

/** One scan over stored rows and the generations that override them. */
final class MergingScan {
  private final List<RowGeneration> generationsNewestFirst;
  private final byte[] toKey;
  private final RowVisitor visitor;
  private Map.@Nullable Entry<byte[], Optional<byte[]>> nextOverlayRow;
  private boolean stopped;

  MergingScan(List<RowGeneration> generationsNewestFirst, byte[] toKey, RowVisitor visitor) {
    this.generationsNewestFirst = generationsNewestFirst;
    this.toKey = toKey;
    this.visitor = visitor;
  }

  void scanFrom(byte[] fromKey, RowReader storedRows) {
    generationsNewestFirst.forEach(
        generation -> generation.getOverlay().prepareScan(fromKey, toKey));
    seekOverlay(fromKey, true);
    storedRows.scan(fromKey, toKey, this::visitStoredRow);
    visitOverlayThrough(toKey);
  }

  private boolean visitStoredRow(byte[] key, byte[] value) {
    boolean overridden = visitOverlayThrough(key);
    if (!overridden && !stopped) {
      stopped = !visitor.visit(key, value);
    }
    return !stopped;
  }

  /**
   * Visits the overlay's rows up to {@code lastKey} and returns whether that key was among them.
   */
  private boolean visitOverlayThrough(byte[] lastKey) {
    boolean found = false;
    while (!stopped
        && nextOverlayRow != null
        && Arrays.compareUnsigned(nextOverlayRow.getKey(), lastKey) <= 0) {
      byte[] key = nextOverlayRow.getKey();
      Optional<byte[]> value = nextOverlayRow.getValue();
      stopped = value.isPresent() && !visitor.visit(key, value.get());
      found = Arrays.equals(key, lastKey);
      seekOverlay(key, false);
    }
    return found;
  }

  private void seekOverlay(byte[] key, boolean inclusive) {
    nextOverlayRow = null;
    byte[] upperBound = toKey;
    for (RowGeneration generation : generationsNewestFirst) {
      var row = generation.getOverlay().findNextRow(key, inclusive);
      if (row != null && Arrays.compareUnsigned(row.getKey(), upperBound) < 0) {
        nextOverlayRow = row;
        upperBound = row.getKey();
      }
    }
  }
}
