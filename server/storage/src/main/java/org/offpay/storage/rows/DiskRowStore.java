package org.offpay.storage.rows;

import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.store.RowReader;
import org.offpay.ledger.store.RowStore;
import org.offpay.storage.engine.BackgroundWriter;
import org.offpay.storage.engine.ColumnFamily;
import org.offpay.storage.engine.Database;
import org.offpay.storage.engine.Generations;

/** A {@link RowStore} whose writes collect in memory and reach RocksDB one generation at a time. */
public final class DiskRowStore implements RowStore {
  private final Database database;
  private final BackgroundWriter writer;
  private final long maxGenerationBytes;
  private final LongConsumer cutListener;
  private final RowReader storedRows;
  private final Generations<RowGeneration> generations;
  private final Cuts cuts = new Cuts();

  /** The tables that have had a row since the store was opened. Many tables are usually empty. */
  private @Nullable BitSet usedTableCodes;

  public DiskRowStore(
      Database database,
      BackgroundWriter writer,
      long maxGenerationBytes,
      LongConsumer cutListener) {
    this.cutListener = cutListener;
    this.database = database;
    this.writer = writer;
    this.maxGenerationBytes = maxGenerationBytes;
    storedRows = database.createReader(ColumnFamily.ROWS);
    generations =
        new Generations<>(writer, RowGeneration::new, generation -> generation.writeTo(database));
  }

  @Override
  public boolean mayHaveRows(byte tableCode) {
    return tableCode < 0 || tableCode == Byte.MAX_VALUE || getUsedTableCodes().get(tableCode);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    if (!mayHaveRows(key[0])) {
      return null;
    }
    for (RowGeneration generation : generations.listNewestFirst()) {
      Optional<byte[]> value = generation.getOverlay().findValue(key);
      if (value != null) {
        return value.orElse(null);
      }
    }
    return storedRows.get(key);
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    new MergingScan(generations.listNewestFirst(), toKey, visitor).scanFrom(fromKey, storedRows);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    getUsedTableCodes().set(Byte.toUnsignedInt(key[0]));
    getWritableGeneration().writeRow(key, value);
  }

  @Override
  public void delete(byte[] key) {
    getWritableGeneration().writeRow(key, null);
  }

  @Override
  public void writeDeferred(byte[] key, byte @Nullable [] value) {
    getUsedTableCodes().set(Byte.toUnsignedInt(key[0]));
    getWritableGeneration().writeDeferred(key, value);
  }

  @Override
  public void cut(long epoch) {
    startFlush();
    CompletableFuture<Database.PinnedRows> rows = new CompletableFuture<>();
    CompletableFuture<Void> pinning =
        writer.submitWrite(
            "cut epoch " + epoch, () -> rows.complete(database.pinRows(ColumnFamily.ROWS)));
    cuts.addCut(epoch, pinning.thenCompose(unused -> rows));
    cutListener.accept(epoch);
  }

  @Override
  public <T> @Nullable T readCut(long epoch, Function<RowReader, T> reader) {
    return cuts.readCut(epoch, reader);
  }

  /** Queues all earlier writes, so that the writer's next task sees exactly those in RocksDB. */
  public void startFlush() {
    if (generations.getActive().getSizeBytes() > 0) {
      generations.freezeActive();
    }
  }

  /** Reads the store at the first call, so that the constructor cannot fail on a damaged file. */
  private BitSet getUsedTableCodes() {
    if (usedTableCodes == null) {
      BitSet codes = new BitSet();
      for (byte code = 0; code < Byte.MAX_VALUE; code++) {
        storedRows.scan(
            new byte[] {code},
            new byte[] {(byte) (code + 1)},
            (key, value) -> {
              codes.set(key[0]);
              return false;
            });
      }
      usedTableCodes = codes;
    }
    return usedTableCodes;
  }

  private RowGeneration getWritableGeneration() {
    if (generations.getActive().getSizeBytes() >= maxGenerationBytes) {
      generations.freezeActive();
    }
    return generations.getActive();
  }
}
