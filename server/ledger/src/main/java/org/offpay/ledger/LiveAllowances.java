package org.offpay.ledger;

import static org.offpay.ledger.RecordTable.NO_ADDRESS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.store.RowStore;
import org.offpay.protocol.WalletId;

/** The allowances that hold escrow, outside the heap, with their usage written behind. */
final class LiveAllowances {
  static final int PREFETCH_COUNT = RecordTable.PREFETCH_COUNT;

  /** The first table has room for this many serials, and each further one for twice as many. */
  private static final int MIN_BITMAP_BITS = 256;

  private final RowStore rows;
  private final RecordTable[] tables = new RecordTable[selectTable(Limits.MAX_SERIAL_COUNT) + 1];
  private final long[] prefetchedWallets = new long[PREFETCH_COUNT];

  LiveAllowances(RowStore rows, TableMemory memory) {
    this.rows = rows;
    for (int index = 0; index < tables.length; index++) {
      int tableIndex = index;
      tables[index] =
          new RecordTable(
              memory,
              AllowanceRow.computeRecordBytes(MIN_BITMAP_BITS << index),
              address -> writeUsage(getRow(tables[tableIndex], address)));
    }
  }

  /** Reads all live allowances of the store, whatever the memory limit. */
  void load() {
    Rows.forEach(
        rows,
        Table.LIVE_ALLOWANCE,
        (key, value) ->
            insertRow(
                Cbor.decode(value, AllowanceTermsRow.class).terms(), RecordTable::appendRecord));
    listTables().forEach(RecordTable::finishLoad);
    long[] usageCount = {0};
    Rows.forEach(
        rows,
        Table.USAGE,
        (key, value) -> {
          get(Table.getField(key, 0), Table.getField(key, 1)).decodeUsage(value);
          usageCount[0]++;
        });
    if (usageCount[0] != getCount()) {
      throw new IllegalStateException(
          "the store has " + getCount() + " live allowances but " + usageCount[0] + " usage rows");
    }
  }

  long getCount() {
    long count = 0;
    for (RecordTable table : tables) {
      count += table.getCount();
    }
    return count;
  }

  /** Returns the wallet's allowances in descending order of serial. */
  List<AllowanceRow> list(long wallet) {
    List<AllowanceRow> result = new ArrayList<>();
    for (RecordTable table : tables) {
      for (int address = table.findFirst(wallet);
          address != NO_ADDRESS;
          address = table.findNext(address)) {
        result.add(getRow(table, address));
      }
    }
    result.sort(Comparator.comparingLong(row -> -row.firstSerial));
    return result;
  }

  @Nullable AllowanceRow find(long wallet, long serial) {
    for (RecordTable table : tables) {
      for (int address = table.findFirst(wallet);
          address != NO_ADDRESS;
          address = table.findNext(address)) {
        AllowanceRow row = getRow(table, address);
        if (row.covers(serial)) {
          return row;
        }
      }
    }
    return null;
  }

  /** Loads the allowances of up to {@link #PREFETCH_COUNT} payers into the CPU's cache. */
  void prefetchRows(PaymentView payments, int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      prefetchedWallets[index - fromIndex] = payments.moveTo(index).getPayer();
    }
    for (RecordTable table : tables) {
      table.prefetchWallets(prefetchedWallets, 0, toIndex - fromIndex);
    }
  }

  AllowanceRow add(AllowanceTerms terms) {
    AllowanceRow row = insertRow(terms, RecordTable::addRecord);
    markDirty(row);
    return row;
  }

  /** Removes the allowance with {@code terms}, and returns its final usage. */
  byte[] release(AllowanceTerms terms) {
    AllowanceRow row = get(terms.wallet().value(), terms.firstSerial());
    byte[] usage = row.encodeUsage();
    rows.writeDeferred(createUsageKey(row), null);
    tables[selectTable(row.serialCount)].removeRecord(row.address);
    return usage;
  }

  void markDirty(AllowanceRow row) {
    tables[selectTable(row.serialCount)].markDirty(row.address);
  }

  /** Returns the tables, for writing their changes. */
  List<RecordTable> listTables() {
    return List.of(tables);
  }

  void close() {
    listTables().forEach(RecordTable::close);
  }

  private AllowanceRow insertRow(
      AllowanceTerms terms, ToIntBiFunction<RecordTable, Long> insertion) {
    RecordTable table = tables[selectTable(terms.serialCount())];
    int address = insertion.applyAsInt(table, terms.wallet().value());
    return AllowanceRow.create(terms, table.getPage(address), table.getOffset(address), address);
  }

  private void writeUsage(AllowanceRow row) {
    rows.writeDeferred(createUsageKey(row), row.encodeUsage());
  }

  private AllowanceRow get(long wallet, long serial) {
    AllowanceRow row = find(wallet, serial);
    if (row == null) {
      throw new IllegalStateException(
          "no live allowance covers serial " + serial + " of wallet " + new WalletId(wallet));
    }
    return row;
  }

  private static AllowanceRow getRow(RecordTable table, int address) {
    return new AllowanceRow(table.getPage(address), table.getOffset(address), address);
  }

  private static int selectTable(int serialCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros((serialCount - 1) / MIN_BITMAP_BITS);
  }

  private static byte[] createUsageKey(AllowanceRow row) {
    return Table.USAGE.createKey(row.wallet, row.getLastSerial());
  }
}
