package org.offpay.storage.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.offpay.io.Checksums;
import org.offpay.io.FileAppender.CachePolicy;
import org.offpay.storage.engine.UnsharedFiles;

/** A sequence of fixed-size slots, each with a checksum. One thread writes; any thread reads. */
final class SlotLog implements AutoCloseable {
  private final SegmentFiles segments;
  private final int contentLength;
  private final ByteBuffer pendingSlots;
  private volatile long writtenPosition;
  private long endPosition;

  /** At most {@code maxPendingCount} slots may be added between two calls of {@link #flush}. */
  SlotLog(
      Path directory,
      int contentLength,
      long endPosition,
      int maxPendingCount,
      int segmentSlotCount)
      throws IOException {
    this.contentLength = contentLength;
    this.endPosition = endPosition;
    writtenPosition = endPosition;
    segments = new SegmentFiles(directory, contentLength + Integer.BYTES, segmentSlotCount);
    if (maxPendingCount > 0) {
      segments.reopenTail(endPosition);
    }
    pendingSlots = ByteBuffer.allocate(maxPendingCount * (contentLength + Integer.BYTES));
  }

  long getEndPosition() {
    return endPosition;
  }

  /** Adds a slot with the first bytes of {@code content}. */
  void addSlot(byte[] content) {
    pendingSlots
        .put(content, 0, contentLength)
        .putInt(computeChecksum(endPosition++, content, contentLength));
  }

  /** Writes the added slots, which makes them readable. */
  void flush(CachePolicy cachePolicy) throws IOException {
    if (endPosition > writtenPosition) {
      segments.appendSlots(writtenPosition, pendingSlots.flip(), cachePolicy);
      pendingSlots.clear();
      writtenPosition = endPosition;
    }
  }

  /** Returns a slot, which starts with its content, or null if it has been deleted. */
  byte @Nullable [] readSlot(long position) throws IOException {
    byte[] slot = new byte[contentLength + Integer.BYTES];
    try {
      if (!segments.readSlot(position, slot)) {
        return null;
      }
      if (!isIntact(position, slot)) {
        throw new IOException("checksum mismatch");
      }
      return slot;
    } catch (IOException e) {
      Path file = segments.findFullSegment(position, writtenPosition);
      throw file == null ? e : new UnreadableSegmentException(file, e);
    }
  }

  /** Leaves a gap before the next slot. */
  void skipTo(long position) throws IOException {
    flush(CachePolicy.BYPASS);
    segments.sealTail();
    endPosition = position;
    writtenPosition = position;
  }

  void deleteBefore(long position) throws IOException {
    segments.deleteBefore(position, writtenPosition);
  }

  void scrubSegments(LongConsumer rateLimiter) throws IOException {
    for (Path file : segments.listFiles()) {
      UnsharedFiles.verifyFile(
          file, () -> SegmentVerifier.verifyWrittenSlots(file, writtenPosition, rateLimiter));
    }
  }

  Map<Path, Long> exportTo(Path targetDirectory) throws IOException {
    return segments.exportTo(targetDirectory);
  }

  static boolean isIntact(long position, byte[] slot) {
    int contentLength = slot.length - Integer.BYTES;
    return ByteBuffer.wrap(slot).getInt(contentLength)
        == computeChecksum(position, slot, contentLength);
  }

  /** Includes the position, so that an intact slot at the wrong offset is detected too. */
  private static int computeChecksum(long position, byte[] content, int contentLength) {
    return Checksums.computeCrc32c(content, 0, contentLength) ^ (int) position;
  }

  @Override
  public void close() {
    segments.close();
  }
}
