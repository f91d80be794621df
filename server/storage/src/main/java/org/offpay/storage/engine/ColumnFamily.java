package org.offpay.storage.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;

/** The RocksDB column families of a store. */
public enum ColumnFamily {
  ROWS("default"),
  SERIALS("serials"),
  POSTINGS("postings");

  private final String columnFamilyName;

  ColumnFamily(String columnFamilyName) {
    this.columnFamilyName = columnFamilyName;
  }

  static List<ColumnFamilyDescriptor> listDescriptors(
      Function<ColumnFamily, ColumnFamilyOptions> options) {
    return Stream.of(values())
        .map(
            table ->
                new ColumnFamilyDescriptor(
                    table.columnFamilyName.getBytes(UTF_8), options.apply(table)))
        .toList();
  }
}
