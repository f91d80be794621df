package org.offpay.storage.archive;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.offpay.io.FileAppender;
import org.offpay.io.FileAppender.CachePolicy;
import org.offpay.io.FileChecksum;

/** Writes one new segment and computes its checksum, so that a snapshot need not read it back. */
final class SegmentWriter implements Closeable {
  /**
   * Spreads writeback as evenly as direct I/O does. A larger burst would delay the leader's log
   * behind its followers' on a slow disk, and it would resign.
   */
  private static final long SYNC_INTERVAL_BYTES = 512 << 10;

  /**
   * The page cache serves late copies of recent payments, but above about 90,000 records a second
   * filling it would be the replica's largest cost.
   */
  private static final double MAX_CACHED_BYTES_PER_SECOND = 15e6;

  private final Path file;
  private final ByteBuffer writeBuffer;
  private final FileChecksum checksum = new FileChecksum();
  private final long startNanos = System.nanoTime();
  private FileAppender appender;
  private CachePolicy cachePolicy;
  private long syncedBytes;

  SegmentWriter(Path file, CachePolicy cachePolicy, ByteBuffer writeBuffer) throws IOException {
    this.file = file;
    this.writeBuffer = writeBuffer;
    this.cachePolicy = cachePolicy;
    appender = new FileAppender(Files.createFile(file), 0, cachePolicy, writeBuffer);
  }

  void appendSlots(ByteBuffer slots, CachePolicy policy) throws IOException {
    if (policy != cachePolicy) {
      appender.close();
      appender = new FileAppender(file, getSizeBytes(), policy, writeBuffer);
      cachePolicy = policy;
    }
    checksum.addBytes(slots);
    appender.appendBytes(slots);
    appender.flush();
    if (cachePolicy == CachePolicy.CACHE && getSizeBytes() - syncedBytes >= SYNC_INTERVAL_BYTES) {
      appender.getChannel().force(false);
      syncedBytes = getSizeBytes();
    }
  }

  /** Makes the file end with its last slot. */
  void trimPadding() throws IOException {
    appender.trimPadding();
  }

  long getSizeBytes() {
    return appender.getEndOffset();
  }

  long getChecksum() {
    return checksum.getValue();
  }

  /** Returns whether this segment has been written too fast for the page cache. */
  boolean exceedsCachedRate() {
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    return getSizeBytes() > MAX_CACHED_BYTES_PER_SECOND * elapsedSeconds;
  }

  @Override
  public void close() throws IOException {
    appender.close();
  }
}
