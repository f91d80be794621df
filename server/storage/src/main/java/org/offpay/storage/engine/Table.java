package org.offpay.storage.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The RocksDB column families of a store. */
public enum Table {
  ROWS("default"),
  SERIALS("serials"),
  POSTINGS("postings");

  private final String columnFamilyName;

  Table(String columnFamilyName) {
    this.columnFamilyName = columnFamilyName;
  }

  byte[] getColumnFamilyName() {
    return columnFamilyName.getBytes(UTF_8);
  }
}
