package org.offpay.wallet;

import java.util.Optional;
import java.util.function.Function;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.wallet.store.StoreTransaction;

/** A table of at most one row. */
final class Cell<V> {
  private static final byte[] KEY = {};

  private final WalletTable<byte[], V> table;

  Cell(int prefix, Function<V, byte[]> encoder, Function<ByteReader, V> parser) {
    table = new WalletTable<>(prefix, Function.identity(), encoder, parser);
  }

  int getPrefix() {
    return table.prefix();
  }

  Optional<V> find(StoreTransaction rows) {
    return table.find(rows, KEY);
  }

  V get(StoreTransaction rows) {
    return table.get(rows, KEY);
  }

  void put(StoreTransaction rows, V value) {
    table.put(rows, KEY, value);
  }

  void delete(StoreTransaction rows) {
    table.delete(rows, KEY);
  }
}
