package org.offpay.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.query.ReadRestoreStatus.SuspendedConsumer;
import org.offpay.ledger.store.RowStore;

/**
 * The feed consumers that may hold events which a restore lost. Their stored cursors cannot show
 * that, because the restore has rolled those back too. Only shard 0 keeps them.
 */
record SuspendedConsumers(RowStore rows) {
  /** A consumer that has missed several restores must discard from the first. */
  void suspendConsumer(String name, long serialFloor) {
    byte[] key = Table.SUSPENDED_CONSUMER.createKey(name);
    if (rows.get(key) == null) {
      rows.put(key, Cbor.encode(serialFloor));
    }
  }

  Done resumeConsumer(String name) {
    byte[] key = Table.SUSPENDED_CONSUMER.createKey(name);
    if (rows.get(key) != null) {
      rows.delete(key);
    }
    return new Done();
  }

  List<SuspendedConsumer> listConsumers() {
    return Rows.list(
        rows,
        Table.SUSPENDED_CONSUMER.createKey(),
        Table.SUSPENDED_CONSUMER.createEndKey(),
        Integer.MAX_VALUE,
        (key, value) ->
            new SuspendedConsumer(
                new String(key, 1, key.length - 1, UTF_8), Cbor.decode(value, Long.class)));
  }
}
