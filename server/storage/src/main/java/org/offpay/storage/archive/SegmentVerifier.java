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

  /** Checks that the segments in {@code directory} have no gap and end where {@code state} says. */
  public static void verifyContinuity(Path directory, ArchiveState state) throws IOException {
    verifyContinuity(
        directory.resolve(RecordFiles.WHOLE_RECORDS_DIRECTORY), state.wholeRecordCount());
    verifyContinuity(directory.resolve(RecordFiles.BODIES_DIRECTORY), state.endPosition());
    verifyContinuity(directory.resolve(RecordFiles.EXTENSIONS_DIRECTORY), state.extensionCount());
  }

  private static void verifyContinuity(Path directory, long endPosition) throws IOException {
    // Retention deletes segments from the start, and may have deleted all.
    List<Path> files = Files.exists(directory) ? FileIo.listDirectory(directory) : List.of();
    long expectedEnd = endPosition;
    for (int index = files.size() - 1; index >= 0; index--) {
      Path file = files.get(index);
      long firstPosition = SegmentFiles.parseFirstPosition(file);
      long actualEnd = firstPosition + Files.size(file) / getSlotLength(file);
      if (actualEnd != expectedEnd) {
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
