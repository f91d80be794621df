package org.offpay.storage.archive;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.offpay.ledger.store.Archive;
import org.offpay.storage.engine.SortedFileWriter;

/** Recent entries of the serial index. One writer, concurrent readers. */
final class SerialGeneration {
  private static final int PAYER = 0;
  private static final int SERIAL = 1;
  private static final int POSITION = 2;

  private final EntryColumns entries;
  private final WalletChains chains = new WalletChains();

  /**
   * Only copies are looked up, so readers fill the table on demand and the apply thread never pays
   * for its cache misses.
   */
  private volatile HashTable table;

  /**
   * An open-addressing table over {@code prefix}. A slot is entry index + 1, with the hash's bits
   * above the table's mask, which reject most other entries without reading them. A later table may
   * share the slots and add entries.
   */
  private record HashTable(int[] slots, EntryColumns.Prefix prefix) {
    long findPosition(long payer, long serial) {
      long[][] columns = prefix.columns();
      int hash = hashEntry(payer, serial);
      int mask = slots.length - 1;
      for (int slot = hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
        int index = (slots[slot] ^ (hash & ~mask)) - 1;
        if (index >= 0
            && index < prefix.count()
            && columns[PAYER][index] == payer
            && columns[SERIAL][index] == serial) {
          return columns[POSITION][index];
        }
      }
      return Archive.NO_POSITION;
    }

    HashTable extendTo(EntryColumns.Prefix longer) {
      long[][] columns = longer.columns();
      int slotCount = HashCommon.nextPowerOfTwo(2 * columns[PAYER].length);
      int[] extended = slotCount == slots.length ? slots : new int[slotCount];
      int mask = slotCount - 1;
      for (int index = extended == slots ? prefix.count() : 0; index < longer.count(); index++) {
        int hash = hashEntry(columns[PAYER][index], columns[SERIAL][index]);
        int slot = hash & mask;
        while (extended[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        extended[slot] = (hash & ~mask) | (index + 1);
      }
      return new HashTable(extended, longer);
    }

    private static int hashEntry(long payer, long serial) {
      return (int) HashCommon.mix(HashCommon.mix(payer) + serial);
    }
  }

  SerialGeneration(int maxEntryCount) {
    entries = new EntryColumns(POSITION + 1, maxEntryCount);
    table = new HashTable(new int[1], entries.getPrefix());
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

  long findPosition(long payer, long serial) {
    if (table.prefix().count() < entries.getCount()) {
      synchronized (this) {
        table = table.extendTo(entries.getPrefix());
      }
    }
    return table.findPosition(payer, serial);
  }

  void collectPositions(long payer, long fromSerial, long toSerial, Archive.SerialVisitor visitor) {
    EntryColumns.Prefix prefix = entries.getPrefix();
    long[] payers = prefix.columns()[PAYER];
    long[] serials = prefix.columns()[SERIAL];
    IntArrayList indexes =
        requireNonNull(chains.findIndexes(payers, prefix.count(), payer, 0, Integer.MAX_VALUE));
    while (!indexes.isEmpty()) {
      int index = indexes.popInt();
      if (serials[index] >= fromSerial && serials[index] < toSerial) {
        visitor.visitEntry(serials[index], prefix.columns()[POSITION][index]);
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
}
