package org.offpay.storage.archive;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import org.offpay.ledger.store.Archive;
import org.offpay.storage.engine.SortedFileWriter;

/** Recent entries of the serial index. One writer, concurrent readers. */
final class SerialGeneration {
  private static final int PAYER = 0;
  private static final int SERIAL = 1;
  private static final int POSITION = 2;

  private final EntryColumns entries;

  /**
   * An open-addressing hash table of entry index + 1. Only copies are looked up, so readers fill it
   * on demand and the apply thread never pays for its cache misses. Guarded by this.
   */
  private int[] slots = {};

  private int hashedCount;

  SerialGeneration(int maxEntryCount) {
    entries = new EntryColumns(POSITION + 1, maxEntryCount);
  }

  void addEntry(long payer, long serial, long position) {
    long[][] columns = entries.reserveEntry();
    int index = entries.getCount();
    columns[PAYER][index] = payer;
    columns[SERIAL][index] = serial;
    columns[POSITION][index] = position;
    entries.publishEntry();
  }

  int getEntryCount() {
    return entries.getCount();
  }

  synchronized long findPosition(long payer, long serial) {
    EntryColumns.Prefix prefix = entries.getPrefix();
    long[] payers = prefix.columns()[PAYER];
    long[] serials = prefix.columns()[SERIAL];
    if (slots.length < 2 * payers.length) {
      slots = new int[HashCommon.nextPowerOfTwo(2 * payers.length)];
      hashedCount = 0;
    }
    for (; hashedCount < prefix.count(); hashedCount++) {
      slots[findSlot(payers, serials, payers[hashedCount], serials[hashedCount])] = hashedCount + 1;
    }
    int index = slots[findSlot(payers, serials, payer, serial)] - 1;
    return index < 0 ? Archive.NO_POSITION : prefix.columns()[POSITION][index];
  }

  void collectPositions(
      long payer, long fromSerial, long toSerial, Long2LongMap positionsBySerial) {
    EntryColumns.Prefix prefix = entries.getPrefix();
    long[] payers = prefix.columns()[PAYER];
    long[] serials = prefix.columns()[SERIAL];
    for (int index = 0; index < prefix.count(); index++) {
      if (payers[index] == payer && serials[index] >= fromSerial && serials[index] < toSerial) {
        positionsBySerial.put(serials[index], prefix.columns()[POSITION][index]);
      }
    }
  }

  void writeSorted(SortedFileWriter writer) {
    EntryColumns.Prefix prefix = entries.getPrefix();
    WalletGroups groups = new WalletGroups(prefix.columns()[PAYER], prefix.count());
    long[] serials = groups.arrangeColumn(prefix.columns()[SERIAL]);
    long[] positions = groups.arrangeColumn(prefix.columns()[POSITION]);
    groups.visitGroups(
        (payer, fromIndex, toIndex) ->
            SerialRows.writeRows(payer, serials, positions, fromIndex, toIndex, writer));
  }

  /** Returns the slot that holds the pair, or the empty slot where it belongs. */
  private int findSlot(long[] payers, long[] serials, long payer, long serial) {
    int mask = slots.length - 1;
    int slot = (int) HashCommon.mix(HashCommon.mix(payer) + serial) & mask;
    while (slots[slot] != 0
        && (payers[slots[slot] - 1] != payer || serials[slots[slot] - 1] != serial)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
