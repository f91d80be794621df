package org.offpay.wallet;

import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;
import org.offpay.wallet.store.StoreTransaction;

/** Typed rows under a one-byte key prefix. */
record WalletTable<K, V>(
    int prefix,
    Function<K, byte[]> keyEncoder,
    Function<V, byte[]> valueEncoder,
    Function<ByteReader, V> valueParser) {
  /** Returns a view that reads the rows of an earlier format. */
  WalletTable<K, V> withParser(Function<ByteReader, V> parser) {
    return new WalletTable<>(prefix, keyEncoder, valueEncoder, parser);
  }

  Optional<V> find(StoreTransaction rows, K key) {
    return Optional.ofNullable(rows.get(encodeKey(key))).map(this::decodeValue);
  }

  /** Returns a row that the schema guarantees to exist. */
  V get(StoreTransaction rows, K key) {
    return find(rows, key)
        .orElseThrow(
            () -> new IllegalStateException("wallet table " + prefix + " has no row " + key));
  }

  void put(StoreTransaction rows, K key, V value) {
    rows.put(encodeKey(key), valueEncoder.apply(value));
  }

  void delete(StoreTransaction rows, K key) {
    rows.delete(encodeKey(key));
  }

  boolean isEmpty(StoreTransaction rows) {
    return !scanRange(rows, new byte[] {(byte) prefix}, 1).findAny().isPresent();
  }

  Stream<V> scanAll(StoreTransaction rows) {
    return scanRange(rows, new byte[] {(byte) prefix}, Integer.MAX_VALUE);
  }

  Stream<V> scanFrom(StoreTransaction rows, K firstKey, int limit) {
    return scanRange(rows, encodeKey(firstKey), limit);
  }

  private Stream<V> scanRange(StoreTransaction rows, byte[] fromKey, int limit) {
    return rows.scan(fromKey, new byte[] {(byte) (prefix + 1)}, limit).stream()
        .map(this::decodeValue);
  }

  private byte[] encodeKey(K key) {
    byte[] suffix = keyEncoder.apply(key);
    return new ByteWriter(1 + suffix.length).writeUint8(prefix).writeBytes(suffix).toBytes();
  }

  private V decodeValue(byte[] value) {
    return ByteReader.parseMessage("wallet store row", value, valueParser);
  }
}
