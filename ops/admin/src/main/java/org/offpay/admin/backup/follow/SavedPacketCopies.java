package org.offpay.admin.backup.follow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.offpay.admin.backup.PacketCopyFile;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileIo;
import org.offpay.ledgerclient.admin.PacketCopyListing;

/**
 * The nodes' copies of packets that were answered with {@code pending}, until the saved log has
 * their decisions. Each node may have its own thread.
 */
public final class SavedPacketCopies {
  /** A node that lost its disk lists nothing, and a gateway then needs 30 s for its spool. */
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final Path directory;
  private final LongSupplier clockNanos;
  private final Map<String, Long> listedAtNanosByName = new ConcurrentHashMap<>();
  private long completeSinceNanos;

  public SavedPacketCopies(Path directory, LongSupplier clockNanos) throws IOException {
    this.directory = directory;
    this.clockNanos = clockNanos;
    completeSinceNanos = clockNanos.getAsLong();
    DurableFiles.createDirectories(directory);
    for (Path file : FileIo.listDirectory(directory)) {
      listedAtNanosByName.put(String.valueOf(file.getFileName()), completeSinceNanos);
    }
  }

  /** Downloads each file of {@code listing} that is new or has grown. */
  public void saveFiles(
      PacketCopyListing listing, Function<String, CompletableFuture<byte[]>> reader)
      throws IOException {
    for (PacketCopyListing.Entry entry : listing.files()) {
      listedAtNanosByName.put(entry.name(), clockNanos.getAsLong());
      Path file = directory.resolve(entry.name());
      long savedByteCount = PacketCopyFile.countContentBytes(file);
      if (entry.byteCount() > savedByteCount) {
        byte[] content = reader.apply(entry.name()).join();
        if (content.length > savedByteCount) {
          PacketCopyFile.writeContent(file, content);
        }
      }
    }
  }

  /**
   * Deletes each file that no node has listed for a while, in all of which every shard was
   * available and saved. One thread calls it.
   *
   * @param isLogCurrent whether that holds now
   */
  void deleteDecidedFiles(boolean isLogCurrent) throws IOException {
    long nowNanos = clockNanos.getAsLong();
    if (!isLogCurrent) {
      completeSinceNanos = nowNanos;
    }
    if (nowNanos - completeSinceNanos < RETENTION_NANOS) {
      return;
    }
    for (Map.Entry<String, Long> entry : Map.copyOf(listedAtNanosByName).entrySet()) {
      if (nowNanos - entry.getValue() >= RETENTION_NANOS
          && listedAtNanosByName.remove(entry.getKey(), entry.getValue())) {
        Files.deleteIfExists(directory.resolve(entry.getKey()));
      }
    }
  }
}
