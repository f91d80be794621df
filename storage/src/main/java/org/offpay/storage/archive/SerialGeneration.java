package org.offpay.storage.archive;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.offpay.ledger.store.Archive;
import org.offpay.storage.engine.SortedFileWriter;

/** Recent entries of the serial index, in primitive arrays. One writer, concurrent readers. */
final class SerialGeneration {
  private static final int INITIAL_CAPACITY = 1024;

  private long[] payers = new long[INITIAL_CAPACITY];
  private long[] serials = new long[INITIAL_CAPACITY];
  private long[] positions = new long[INITIAL_CAPACITY];
  private int entryCount;

  /**
   * An open-addressing hash table of entry index + 1. Only copies are looked up, so readers fill it
   * on demand and the apply thread never pays for its cache misses.
   */
  private int[] slots = new int[2 * INITIAL_CAPACITY];

  private int hashedCount;
  private final Object slotsLock = new Object();

  /** A prefix of the entries. It is immutable, because the arrays are append-only. */
  private record Entries(long[] payers, long[] serials, long[] positions, int count) {}

  synchronized void addEntry(long payer, long serial, long position) {
    if (entryCount == payers.length) {
      payers = Arrays.copyOf(payers, 2 * entryCount);
      serials = Arrays.copyOf(serials, 2 * entryCount);
      positions = Arrays.copyOf(positions, 2 * entryCount);
    }
    payers[entryCount] = payer;
    serials[entryCount] = serial;
    positions[entryCount++] = position;
  }

  /** Only for the writer. */
  int getEntryCount() {
    return entryCount;
  }

  long findPosition(long payer, long serial) {
    synchronized (slotsLock) {
      Entries entries = getEntries();
      if (slots.length < 2 * entries.payers.length) {
        slots = new int[2 * entries.payers.length];
        hashedCount = 0;
      }
      for (; hashedCount < entries.count; hashedCount++) {
        slots[findSlot(entries, entries.payers[hashedCount], entries.serials[hashedCount])] =
            hashedCount + 1;
      }
      int index = slots[findSlot(entries, payer, serial)] - 1;
      return index < 0 ? Archive.NO_POSITION : entries.positions[index];
    }
  }

  void collectPositions(
      long payer, long fromSerial, long toSerial, Long2LongMap positionsBySerial) {
    Entries entries = getEntries();
    for (int index = 0; index < entries.count; index++) {
      if (entries.payers[index] == payer
          && entries.serials[index] >= fromSerial
          && entries.serials[index] < toSerial) {
        positionsBySerial.put(entries.serials[index], entries.positions[index]);
      }
    }
  }

  void writeSorted(SortedFileWriter writer) {
    Entries entries = getEntries();
    WalletGroups groups = new WalletGroups(entries.payers, entries.count);
    long[] sortedSerials = groups.arrangeColumn(entries.serials);
    long[] sortedPositions = groups.arrangeColumn(entries.positions);
    groups.visitGroups(
        (payer, fromIndex, toIndex) -> {
          LongArrays.quickSort(sortedSerials, sortedPositions, fromIndex, toIndex);
          for (int index = fromIndex; index < toIndex; index++) {
            writer.writeRow(
                IndexCodec.encodeKey(payer, sortedSerials[index]),
                IndexCodec.encodePositions(sortedPositions, index, index + 1));
          }
        });
  }

  private synchronized Entries getEntries() {
    return new Entries(payers, serials, positions, entryCount);
  }

  /** Returns the slot that holds the pair, or the empty slot where it belongs. */
  private int findSlot(Entries entries, long payer, long serial) {
    int mask = slots.length - 1;
    int slot = (int) HashCommon.mix(HashCommon.mix(payer) + serial) & mask;
    while (slots[slot] != 0
        && (entries.payers[slots[slot] - 1] != payer
            || entries.serials[slots[slot] - 1] != serial)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
