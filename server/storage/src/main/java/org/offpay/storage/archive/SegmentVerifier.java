package org.offpay.storage.archive;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongConsumer;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.FileIo;
import org.offpay.io.FileScanner;
import org.offpay.ledger.store.Archive;

/** Checks the segments of an archive against the checksums of their slots. */
public final class SegmentVerifier {
  private final Path file;
  private final ByteBuffer slot;
  private final long endPosition;
  private long position;

  private SegmentVerifier(Path file, long endPosition) throws IOException {
    this.endPosition = endPosition;
    this.file = file;
    slot = ByteBuffer.allocate(getSlotLength(file));
    position = SegmentFiles.parseFirstPosition(file);
  }

  public static boolean isSegment(String fileName) {
    return fileName.endsWith(SegmentFiles.SUFFIX);
  }

  public static boolean holdsBodies(String name) {
    return name.startsWith(RecordFiles.BODIES_DIRECTORY + "/");
  }

  /** Returns whether the file {@code name} of a store spans a whole range of slots. */
  public static boolean isFullSegment(String name, long sizeBytes, int segmentSlotCount) {
    try {
      return isSegment(name)
          && sizeBytes == (long) segmentSlotCount * getSlotLength(Path.of(name))
          && SegmentFiles.parseFirstPosition(Path.of(name)) % segmentSlotCount == 0
          && !name.startsWith(RecordFiles.WHOLE_RECORDS_DIRECTORY + "/");
    } catch (CorruptStorageException e) {
      return false;
    }
  }

  public static void verifySegment(Path file) throws IOException {
    SegmentVerifier verifier = new SegmentVerifier(file, Long.MAX_VALUE);
    FileScanner.scanFile(file, verifier::verifyChunk);
    if (verifier.slot.position() > 0) {
      throw new CorruptStorageException(file, "it ends inside slot " + verifier.position);
    }
  }

  /** Checks the slots before {@code endPosition} of a segment that may still be growing. */
  static void verifyWrittenSlots(Path file, long endPosition, LongConsumer rateLimiter)
      throws IOException {
    SegmentVerifier verifier = new SegmentVerifier(file, endPosition);
    FileScanner.scanFile(
        file,
        chunk -> {
          rateLimiter.accept(chunk.remaining());
          verifier.verifyChunk(chunk);
        });
  }

  /**
   * Checks that the segments in {@code directory} have no gap and end where {@code state} says.
   *
   * @param fetchedSlotCount a segment that spans this many slots may still be short; 0 allows none
   */
  public static void verifyContinuity(Path directory, ArchiveState state, int fetchedSlotCount)
      throws IOException {
    verifyContinuity(
        directory.resolve(RecordFiles.WHOLE_RECORDS_DIRECTORY), state.wholeRecordCount(), 0);
    verifyContinuity(
        directory.resolve(RecordFiles.BODIES_DIRECTORY), state.endPosition(), fetchedSlotCount);
    verifyContinuity(
        directory.resolve(RecordFiles.EXTENSIONS_DIRECTORY),
        state.extensionCount(),
        fetchedSlotCount);
  }

  private static void verifyContinuity(Path directory, long endPosition, int fetchedSlotCount)
      throws IOException {
    // Retention deletes segments from the start, and may have deleted all.
    List<Path> files = Files.exists(directory) ? FileIo.listDirectory(directory) : List.of();
    long expectedEnd = endPosition;
    for (int index = files.size() - 1; index >= 0; index--) {
      Path file = files.get(index);
      long firstPosition = SegmentFiles.parseFirstPosition(file);
      long actualEnd = firstPosition + Files.size(file) / getSlotLength(file);
      boolean mayBeShort =
          expectedEnd == Archive.FIRST_SHARED_GROUP
              || (fetchedSlotCount > 0 && expectedEnd - firstPosition == fetchedSlotCount);
      if (actualEnd > expectedEnd || (actualEnd < expectedEnd && !mayBeShort)) {
        throw new CorruptStorageException(
            file, "it ends at slot " + actualEnd + "; expected " + expectedEnd);
      }
      expectedEnd = firstPosition;
    }
  }

  private void verifyChunk(ByteBuffer chunk) throws CorruptStorageException {
    while (chunk.remaining() >= slot.remaining()) {
      chunk.get(slot.array(), slot.position(), slot.remaining());
      if (position < endPosition && !SlotLog.isIntact(position, slot.array())) {
        throw new CorruptStorageException(file, "checksum mismatch in slot " + position);
      }
      position++;
      slot.clear();
    }
    slot.put(chunk);
  }

  private static int getSlotLength(Path file) throws CorruptStorageException {
    Integer contentLength =
        RecordFiles.CONTENT_LENGTHS.get(requireNonNull(file.getParent()).getFileName().toString());
    if (contentLength == null) {
      throw new CorruptStorageException(file, "it is not in a directory of the archive");
    }
    return contentLength + Integer.BYTES;
  }
}
