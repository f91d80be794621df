package org.offpay.storage.rows;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Packed rows with a hash index for lookups. Most tables are never scanned, so a key enters the
 * ordered index only when a scan covers its first byte.
 */
final class IndexedRows {
  private static final int NO_ROW = -1;
  private static final int INDEX_BYTES_PER_KEY = 24;
  private static final int FNV_OFFSET_BASIS = 0x811C9DC5;
  private static final int FNV_PRIME = 0x01000193;

  private final PackedRows rows = new PackedRows();

  /** The latest row of each key. A key's slot is its hash, or the next free number after that. */
  private final Int2IntOpenHashMap rowsBySlot = new Int2IntOpenHashMap();

  private final NavigableSet<byte[]> orderedKeys = new TreeSet<>(Arrays::compareUnsigned);
  private final List<IntArrayList> unorderedRowsByFirstByte =
      Stream.generate(IntArrayList::new).limit(1 << Byte.SIZE).toList();

  /** Writes a row, or a tombstone if {@code value} is null. */
  void writeRow(byte[] key, byte @Nullable [] value) {
    int slot = findSlot(key);
    int previousRow = rowsBySlot.getOrDefault(slot, NO_ROW);
    if (previousRow != NO_ROW && value != null && rows.tryReplaceValue(previousRow, value)) {
      return;
    }
    int row = rows.addRow(key, value);
    rowsBySlot.put(slot, row);
    if (previousRow == NO_ROW) {
      unorderedRowsByFirstByte.get(getFirstByte(key)).add(row);
    }
  }

  /** Returns null if {@code key} was not written, and empty if it has a tombstone. */
  @SuppressWarnings("NullableOptional")
  @Nullable Optional<byte[]> findValue(byte[] key) {
    int row = findRow(key);
    return row == NO_ROW ? null : rows.getValue(row);
  }

  /** Makes the keys with {@code fromKey <= key < toKey} visible to {@link #findNextRow}. */
  void prepareScan(byte[] fromKey, byte[] toKey) {
    int endByte = getFirstByte(toKey) + (toKey.length > 1 ? 1 : 0);
    for (int firstByte = getFirstByte(fromKey); firstByte < Math.max(1, endByte); firstByte++) {
      IntArrayList unorderedRows = unorderedRowsByFirstByte.get(firstByte);
      unorderedRows.forEach((int row) -> orderedKeys.add(rows.getKey(row)));
      unorderedRows.clear();
    }
  }

  /** Returns the first prepared row from {@code key} on. An empty value is a tombstone. */
  Map.@Nullable Entry<byte[], Optional<byte[]>> findNextRow(byte[] key, boolean inclusive) {
    byte[] nextKey = inclusive ? orderedKeys.ceiling(key) : orderedKeys.higher(key);
    return nextKey == null ? null : Map.entry(nextKey, rows.getValue(findRow(nextKey)));
  }

  long getSizeBytes() {
    return rows.getSizeBytes() + (long) rowsBySlot.size() * INDEX_BYTES_PER_KEY;
  }

  PackedRows getRows() {
    return rows;
  }

  private int findRow(byte[] key) {
    return rowsBySlot.getOrDefault(findSlot(key), NO_ROW);
  }

  private int findSlot(byte[] key) {
    for (int slot = hashKey(key); ; slot++) {
      int row = rowsBySlot.getOrDefault(slot, NO_ROW);
      if (row == NO_ROW || rows.hasKey(row, key)) {
        return slot;
      }
    }
  }

  /** FNV-1a, because {@link Arrays#hashCode(byte[])} collides on big-endian counters. */
  private static int hashKey(byte[] key) {
    int hash = FNV_OFFSET_BASIS;
    for (byte element : key) {
      hash = (hash ^ Byte.toUnsignedInt(element)) * FNV_PRIME;
    }
    return hash;
  }

  private static int getFirstByte(byte[] key) {
    return key.length == 0 ? 0 : Byte.toUnsignedInt(key[0]);
  }
}
