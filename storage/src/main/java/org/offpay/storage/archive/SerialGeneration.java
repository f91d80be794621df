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
   * Only copies are looked up, so readers fill the table on demand and the apply thread never pays
   * for its cache misses.
   */
  private volatile HashTable table;

  /**
   * An open-addressing table over the first {@code count} entries. A slot is entry index + 1, with
   * the hash's bits above the table's mask, which reject most other entries without reading them. A
   * later table may share the slots and add entries.
   */
  private record HashTable(int[] slots, EntryColumns entries, int count) {
    long findPosition(long payer, long serial) {

      int hash = hashEntry(payer, serial);
      int mask = slots.length - 1;
      for (int slot = hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
        int index = (slots[slot] ^ (hash & ~mask)) - 1;
        if (index >= 0
            && index < count
            && entries.getField(index, PAYER) == payer
            && entries.getField(index, SERIAL) == serial) {
          return entries.getField(index, POSITION);
        }
      }
      return Archive.NO_POSITION;
    }

    HashTable extendTo(int newCount) {
      int slotCount = HashCommon.nextPowerOfTwo(2 * newCount);
      int[] extended = slotCount == slots.length ? slots : new int[slotCount];
      int mask = slotCount - 1;
      for (int index = extended == slots ? count : 0; index < newCount; index++) {
        int hash = hashEntry(entries.getField(index, PAYER), entries.getField(index, SERIAL));
        int slot = hash & mask;
        while (extended[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        extended[slot] = (hash & ~mask) | (index + 1);
      }
      return new HashTable(extended, entries, newCount);
    }

    private static int hashEntry(long payer, long serial) {
      return (int) HashCommon.mix(HashCommon.mix(payer) + serial);
    }
  }

  SerialGeneration(int maxEntryCount) {
    entries = new EntryColumns(POSITION + 1, maxEntryCount);
    table = new HashTable(new int[1], entries, 0);
  }

  void addEntry(long payer, long serial, long position) {
    entries.setNextField(PAYER, payer);
    entries.setNextField(SERIAL, serial);
    entries.setNextField(POSITION, position);
    entries.publishEntry();
  }

  int getEntryCount() {
    return entries.getCount();
  }

  long findPosition(long payer, long serial) {
    if (table.count() < entries.getCount()) {
      synchronized (this) {
        table = table.extendTo(entries.getCount());
      }
    }
    return table.findPosition(payer, serial);
  }

  void collectPositions(
      long payer, long fromSerial, long toSerial, Long2LongMap positionsBySerial) {
    int count = entries.getCount();
    for (int index = 0; index < count; index++) {
      if (entries.getField(index, PAYER) == payer) {
        long serial = entries.getField(index, SERIAL);
        if (serial >= fromSerial && serial < toSerial) {
          positionsBySerial.put(serial, entries.getField(index, POSITION));
        }
      }
    }
  }

  void writeSorted(SortedFileWriter writer) {
    WalletGroups groups = new WalletGroups(entries, PAYER);
    long[] serials = groups.arrangeColumn(SERIAL);
    long[] positions = groups.arrangeColumn(POSITION);
    groups.visitGroups(
        (payer, fromIndex, toIndex) ->
            SerialRows.writeRows(payer, serials, positions, fromIndex, toIndex, writer));
  }
}
