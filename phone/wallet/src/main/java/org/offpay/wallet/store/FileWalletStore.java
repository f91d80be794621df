package org.offpay.wallet.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.encoding.ByteReader;
import org.offpay.protocol.encoding.ByteWriter;

/**
 * A store in pure Java: a log of transactions in one file, with all rows on the heap. One process
 * at a time can have it open.
 */
public final class FileWalletStore implements WalletStore, Closeable {
  private static final int MIN_COMPACTED_FILE_BYTES = 1 << 20;

  private final MemoryWalletStore rows = new MemoryWalletStore();
  private final TransactionLog log;
  private long compactionThresholdBytes;

  /** Opens or creates {@code file}. It fails if the file is damaged or open elsewhere. */
  public FileWalletStore(Path file) throws IOException {
    log = new TransactionLog(file);
    try {
      log.readRecords().forEach(this::replayTransaction);
    } catch (IOException e) {
      log.close();
      throw e;
    }
    setCompactionThreshold(encodeChanges(rows.copyRows()));
  }

  @Override
  public synchronized <T> T runTransaction(Function<StoreTransaction, T> work) {
    try {
      compactIfDue();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return rows.runTransaction(work, this::appendChanges);
  }

  @Override
  public synchronized void close() throws IOException {
    log.close();
  }

  private void appendChanges(Map<byte[], byte @Nullable []> changes) {
    try {
      log.appendRecord(encodeChanges(changes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void compactIfDue() throws IOException {
    if (log.getLengthBytes() > compactionThresholdBytes) {
      byte[] allRows = encodeChanges(rows.copyRows());
      if (log.tryReplaceRecords(allRows)) {
        setCompactionThreshold(allRows);
      } else {
        compactionThresholdBytes = log.getLengthBytes() + MIN_COMPACTED_FILE_BYTES;
      }
    }
  }

  private void setCompactionThreshold(byte[] allRows) {
    compactionThresholdBytes = Math.max(MIN_COMPACTED_FILE_BYTES, 2L * allRows.length);
  }

  private void replayTransaction(byte[] record) {
    ByteReader.parseMessage(
        "wallet transaction",
        record,
        reader -> {
          for (int count = reader.readInt32(); count > 0; count--) {
            rows.replaceRow(
                reader.readSizedBytes(),
                reader.readBoolean() ? reader.readBytes(reader.readInt32()) : null);
          }
          return true;
        });
  }

  private static byte[] encodeChanges(Map<byte[], byte @Nullable []> changes) {
    ByteWriter writer = new ByteWriter().writeInt32(changes.size());
    changes.forEach(
        (key, value) -> {
          writer.writeSizedBytes(key).writeBoolean(value != null);
          if (value != null) {
            writer.writeInt32(value.length).writeBytes(value);
          }
        });
    return writer.toBytes();
  }
}
