package org.offpay.consensus.log;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.Disk;
import org.offpay.consensus.format.Encoding;
import org.offpay.consensus.format.EntryId;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileIo;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The id of the log's last synced entry, stored outside the log. It is never ahead of an intact
 * log, so a log that ends before it is damaged, and not merely torn. It is never behind an
 * acknowledged entry either, which costs each append a second fsync.
 */
public final class LogTailFile implements Closeable {
  public static final String MARKER_SUFFIX = ".marker";

  private static final Logger logger = LoggerFactory.getLogger(LogTailFile.class);

  private final FileChannel channel;
  private final Disk disk;
  private volatile @Nullable EntryId tail;

  public LogTailFile(Path file, Disk disk) throws IOException {
    this.disk = disk;
    // Replicas of release 0.6.0 have neither file, so only the marker shows that the tail is lost.
    Path marker = file.resolveSibling(file.getFileName() + MARKER_SUFFIX);
    if (Files.notExists(file) && Files.notExists(marker)) {
      // Atomically, so that an empty file is always a damaged one.
      DurableFiles.write(file, Encoding.encodeChecksummed(EntryId.NONE::writeTo));
    }
    if (Files.notExists(marker)) {
      DurableFiles.write(marker, new byte[0]);
    }
    tail = Files.exists(file) ? readTail(file) : null;
    channel = FileIo.openOrCreate(file);
    DurableFiles.syncParent(file);
  }

  /** Is empty if the file is damaged or lost, until the next {@link #setTail}. */
  public Optional<EntryId> findTail() {
    return Optional.ofNullable(tail);
  }

  /** Call it after the log has grown, and before it shrinks. The id is durable on return. */
  public void setTail(EntryId lastEntryId) throws IOException {
    FileIo.writeFully(
        channel, 0, ByteBuffer.wrap(Encoding.encodeChecksummed(lastEntryId::writeTo)));
    disk.syncData(channel);
    tail = lastEntryId;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static @Nullable EntryId readTail(Path file) throws IOException {
    try {
      return Encoding.readChecksummed(file, EntryId::readFrom);
    } catch (CorruptStorageException e) {
      logger.warn("The saved tail of a log is unknown: {}", e.getMessage());
      return null;
    }
  }
}
