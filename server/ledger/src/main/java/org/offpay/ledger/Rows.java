package org.offpay.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.store.RowReader;

/** Typed reads of a shard's rows. */
final class Rows {
  private Rows() {}

  static <T> @Nullable T read(RowReader rows, byte[] key, Class<T> type) {
    byte[] value = rows.get(key);
    return value == null ? null : Cbor.decode(value, type);
  }

  /** Maps the first {@code limit} rows with {@code fromKey <= key < toKey}. */
  static <T> List<T> list(
      RowReader rows,
      byte[] fromKey,
      byte[] toKey,
      int limit,
      BiFunction<byte[], byte[], T> mapper) {
    List<T> results = new ArrayList<>();
    rows.scan(
        fromKey,
        toKey,
        (key, value) -> results.add(mapper.apply(key, value)) && results.size() < limit);
    return results;
  }

  static void forEach(RowReader rows, Table table, BiConsumer<byte[], byte[]> action) {
    forEach(rows, table.createKey(), table.createEndKey(), action);
  }

  static void forEach(
      RowReader rows, byte[] fromKey, byte[] toKey, BiConsumer<byte[], byte[]> action) {
    rows.scan(
        fromKey,
        toKey,
        (key, value) -> {
          action.accept(key, value);
          return true;
        });
  }
}
