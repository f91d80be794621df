package org.offpay.storage.archive;

import static org.offpay.ledger.api.feed.FeedCodec.RECORD_LENGTH;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.offpay.storage.engine.BackgroundWriter;
import org.offpay.storage.engine.StoreHealth;

/**
 * The archive's records. An append copies the record into a ring buffer; a background thread adds
 * checksums and writes the ring to segment files one chunk at a time. The ring also serves reads of
 * recent records. One thread appends; any thread reads a position whose append happened before.
 */
public final class RecordLog implements AutoCloseable {
  /** A record and its checksum. */
  private static final int SLOT_LENGTH = RECORD_LENGTH + Integer.BYTES;

  private static final int RING_CHUNK_COUNT = 16;

  private final Path directory;
  private final StoreHealth health;
  private final int chunkSlotCount;
  private final SegmentFiles segments;
  private final BackgroundWriter writer;
  private final byte[] ring;
  private final Queue<CompletableFuture<Void>> chunkWrites = new ArrayDeque<>();
  private long endPosition;
  private long submittedPosition;
  private long writtenPosition;

  /** The first position that the ring still holds. */
  private volatile long ringStartPosition;

  /** Opens the segments in {@code directory}, whose records end before {@code endPosition}. */
  public RecordLog(
      Path directory,
      long endPosition,
      int chunkSlotCount,
      long maxSegmentBytes,
      StoreHealth health)
      throws IOException {
    this.directory = directory;
    this.health = health;
    this.chunkSlotCount = chunkSlotCount;
    this.endPosition = endPosition;
    submittedPosition = endPosition;
    writtenPosition = endPosition;
    ringStartPosition = endPosition;
    segments = new SegmentFiles(directory, SLOT_LENGTH, maxSegmentBytes);
    ring = new byte[RING_CHUNK_COUNT * chunkSlotCount * SLOT_LENGTH];
    writer = new BackgroundWriter("store-archive", health);
  }

  /** Fills the new {@code directory} with hard links to exported segments. */
  public static void restoreSegments(Path exportDirectory, Path directory) throws IOException {
    Files.createDirectories(directory);
    // A snapshot transfer copies files only, so an empty export has no directory.
    if (Files.exists(exportDirectory)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(exportDirectory)) {
        for (Path file : files) {
          Files.createLink(directory.resolve(file.getFileName()), file);
        }
      }
    }
  }

  /** Returns the position of the next record. Only for the appending thread. */
  public long getEndPosition() {
    return endPosition;
  }

  /**
   * Starts to put immutable files with exactly the current records in {@code targetDirectory}, and
   * completes with the checksums that are known.
   */
  public CompletableFuture<Map<Path, Long>> exportSegments(Path targetDirectory) {
    submitRecords();
    return writer.submitCall(
        "export segments to " + targetDirectory, () -> segments.exportTo(targetDirectory));
  }

  long appendRecord(byte[] record) {
    long position = endPosition++;
    System.arraycopy(record, 0, ring, getRingOffset(position), RECORD_LENGTH);
    if (endPosition % chunkSlotCount == 0) {
      startChunk();
    }
    return position;
  }

  private void startChunk() {
    chunkWrites.add(submitRecords());
    if (chunkWrites.size() == RING_CHUNK_COUNT) {
      // The next append reuses the oldest chunk.
      writer.awaitWrite(chunkWrites.remove());
      ringStartPosition = endPosition - (RING_CHUNK_COUNT - 1L) * chunkSlotCount;
      VarHandle.storeStoreFence();
    }
  }

  byte @Nullable [] readRecord(long position) {
    if (position >= ringStartPosition) {
      int offset = getRingOffset(Objects.checkIndex(position, endPosition));
      byte[] record = Arrays.copyOfRange(ring, offset, offset + RECORD_LENGTH);
      // As in a sequence lock, the copy is valid if its slot has not been released since.
      VarHandle.loadLoadFence();
      if (position >= ringStartPosition) {
        return record;
      }
    }
    try {
      byte[] record = readWrittenRecord(position);
      // After close, the directory may already belong to another store.
      health.requireHealthy();
      return record;
    } catch (IOException e) {
      throw health.recordFailure("read record " + position + " in " + directory, e);
    }
  }

  void deleteBefore(long position) {
    writer.submitWrite(
        "delete segments in " + directory, () -> segments.deleteBefore(position, writtenPosition));
  }

  private byte @Nullable [] readWrittenRecord(long position) throws IOException {
    byte[] slot = new byte[SLOT_LENGTH];
    if (!segments.readSlot(position, slot)) {
      return null;
    }
    int storedChecksum = ByteBuffer.wrap(slot).getInt(RECORD_LENGTH);
    if (storedChecksum != computeChecksum(position, slot, 0)) {
      throw new IOException("checksum mismatch");
    }
    return Arrays.copyOf(slot, RECORD_LENGTH);
  }

  /** Queues the records since the last call. They never span two chunks, so they are contiguous. */
  private CompletableFuture<Void> submitRecords() {
    long fromPosition = submittedPosition;
    int recordCount = (int) (endPosition - fromPosition);
    submittedPosition = endPosition;
    return writer.submitWrite(
        "append to a segment in " + directory, () -> writeRecords(fromPosition, recordCount));
  }

  private void writeRecords(long fromPosition, int recordCount) throws IOException {
    if (recordCount == 0) {
      return;
    }
    ByteBuffer slots =
        ByteBuffer.wrap(ring, getRingOffset(fromPosition), recordCount * SLOT_LENGTH);
    for (int index = 0; index < recordCount; index++) {
      int offset = slots.position() + index * SLOT_LENGTH;
      slots.putInt(offset + RECORD_LENGTH, computeChecksum(fromPosition + index, ring, offset));
    }
    segments.appendSlots(fromPosition, slots);
    writtenPosition = fromPosition + recordCount;
  }

  /** Includes the position, so that an intact record at the wrong offset is detected too. */
  private static int computeChecksum(long position, byte[] slots, int offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(slots, offset, RECORD_LENGTH);
    return (int) (checksum.getValue() ^ position);
  }

  private int getRingOffset(long position) {
    return (int) (position % ((long) RING_CHUNK_COUNT * chunkSlotCount)) * SLOT_LENGTH;
  }

  @Override
  public void close() {
    writer.close();
    segments.close();
  }
}
