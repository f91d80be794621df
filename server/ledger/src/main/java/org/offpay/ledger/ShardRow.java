package org.offpay.ledger;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.store.RowReader;
import org.offpay.ledger.store.RowStore;

/** The part of a shard's state that lives in memory and is written as one row at each flush. */
record ShardRow(
    int shard,
    long timeMillis,
    long expiryTimeMillis,
    long snapshotEpoch,
    long walletCount,
    long paymentCount,
    Feed.State feed,
    Transfers.State transfers) {
  /** The version of all tables. It is the first byte of this row. */
  private static final byte FIRST_VERSION = 1;

  /** Written from entry format 3 on, so that an earlier release refuses the store. */
  private static final byte LATEST_VERSION = 2;

  static ShardRow createEmpty(int shard, int shardCount) {
    return new ShardRow(
        shard,
        0,
        0,
        0,
        0,
        0,
        new Feed.State(0, 0, 0, List.of()),
        new Transfers.State(new long[shardCount], 0, List.of()));
  }

  static @Nullable ShardRow read(RowReader rows) {
    byte[] value = rows.get(Table.SHARD.createKey());
    if (value == null) {
      return null;
    }
    if (value[0] < FIRST_VERSION || value[0] > LATEST_VERSION) {
      throw new IllegalStateException(
          "the ledger has format version "
              + value[0]
              + ", but this release reads versions up to "
              + LATEST_VERSION);
    }
    return Cbor.decode(Arrays.copyOfRange(value, 1, value.length), ShardRow.class);
  }

  void write(RowStore rows) {
    byte[] body = Cbor.encode(this);
    byte version =
        ShardFormat.readStoredVersion(rows) >= EntryFormat.V3 ? LATEST_VERSION : FIRST_VERSION;
    rows.put(
        Table.SHARD.createKey(),
        ByteBuffer.allocate(1 + body.length).put(version).put(body).array());
  }
}
