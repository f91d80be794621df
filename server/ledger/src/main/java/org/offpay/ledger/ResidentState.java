package org.offpay.ledger;

import java.util.List;
import java.util.stream.Stream;
import org.offpay.ledger.store.RowStore;

/** The tables that a shard keeps outside the heap, and writes behind. */
final class ResidentState {
  final LiveAllowances allowances;
  final Accounts accounts;
  private final List<RecordTable> tables;

  ResidentState(RowStore rows, LedgerMemory memory) {
    allowances = new LiveAllowances(rows, memory.allowances());
    accounts = new Accounts(rows, memory.accounts());
    tables =
        Stream.concat(allowances.listTables().stream(), Stream.of(accounts.getTable())).toList();
  }

  void load() {
    allowances.load();
    accounts.load();
  }

  /** Keeps the unwritten changes bounded, at a cost in proportion to the new ones. */
  void flushExcess() {
    tables.forEach(RecordTable::flushExcess);
  }

  /** Writes up to {@code maxCount} changes of each table, and returns how many remain in all. */
  int flushOldest(int maxCount) {
    tables.forEach(table -> table.flushOldest(maxCount));
    return tables.stream().mapToInt(RecordTable::getDirtyCount).sum();
  }

  void close() {
    allowances.close();
    accounts.getTable().close();
  }
}
