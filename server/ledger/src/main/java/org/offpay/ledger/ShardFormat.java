package org.offpay.ledger;

import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.store.RowReader;
import org.offpay.ledger.store.RowStore;

/**
 * The highest {@link EntryFormat} that a shard has applied. It selects the rules, not the format of
 * the current entry: a new leader can write an older format until it has applied its log.
 */
final class ShardFormat {
  private final RowStore rows;
  private volatile int version;

  ShardFormat(RowStore rows) {
    this.rows = rows;
    version = readStoredVersion(rows);
  }

  /** Formats before 3 are not stored, because replicas of earlier releases lack the row. */
  static int readStoredVersion(RowReader rows) {
    Integer stored = Rows.read(rows, Table.ENTRY_FORMAT.createKey(), Integer.class);
    return stored == null ? EntryFormat.V1 : stored;
  }

  /** Thread-safe. */
  int getVersion() {
    return version;
  }

  boolean isAtLeast(int requiredVersion) {
    return version >= requiredVersion;
  }

  void advanceTo(int entryVersion) {
    if (entryVersion > version) {
      if (entryVersion >= EntryFormat.V3) {
        rows.put(Table.ENTRY_FORMAT.createKey(), Cbor.encode(entryVersion));
      }
      if (version < EntryFormat.V6 && entryVersion >= EntryFormat.V6) {
        AccountEvents.disableIfUpgraded(rows, version);
      }
      version = entryVersion;
    }
  }
}
