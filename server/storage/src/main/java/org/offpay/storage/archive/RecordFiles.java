package org.offpay.storage.archive;

import static org.offpay.ledger.api.feed.FeedCodec.RECORD_LENGTH;
import static org.offpay.storage.archive.RecordLayout.BODY_LENGTH;
import static org.offpay.storage.archive.RecordLayout.EXTENSION_LENGTH;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.offpay.io.FileAppender.CachePolicy;
import org.offpay.ledger.store.Archive;

/**
 * The archive's records on disk, divided by {@link RecordLayout}. A body is stored with an
 * extension reference: the number of its extension or, if it has none, the complement of the next
 * extension's number. One thread writes; any thread reads.
 */
final class RecordFiles implements AutoCloseable {
  static final String WHOLE_RECORDS_DIRECTORY = "archive";
  static final String BODIES_DIRECTORY = "archive-bodies";
  static final String EXTENSIONS_DIRECTORY = "archive-extensions";
  private static final int REFERENCE_LENGTH = Short.BYTES + Integer.BYTES;

  /** The length of a slot's content, by directory. */
  static final Map<String, Integer> CONTENT_LENGTHS =
      Map.of(
          WHOLE_RECORDS_DIRECTORY,
          RECORD_LENGTH,
          BODIES_DIRECTORY,
          BODY_LENGTH + REFERENCE_LENGTH,
          EXTENSIONS_DIRECTORY,
          EXTENSION_LENGTH);

  private final long wholeRecordCount;
  private final SlotLog wholeRecords;
  private final SlotLog bodies;
  private final SlotLog extensions;
  private final ByteBuffer content = ByteBuffer.allocate(BODY_LENGTH + REFERENCE_LENGTH);

  RecordFiles(Path directory, ArchiveState state, int maxPendingCount, int segmentSlotCount)
      throws IOException {
    wholeRecordCount = state.wholeRecordCount();
    wholeRecords =
        new SlotLog(
            directory.resolve(WHOLE_RECORDS_DIRECTORY),
            RECORD_LENGTH,
            wholeRecordCount,
            0,
            segmentSlotCount);
    bodies =
        new SlotLog(
            directory.resolve(BODIES_DIRECTORY),
            content.capacity(),
            state.endPosition(),
            maxPendingCount,
            segmentSlotCount);
    extensions =
        new SlotLog(
            directory.resolve(EXTENSIONS_DIRECTORY),
            EXTENSION_LENGTH,
            state.extensionCount(),
            maxPendingCount,
            segmentSlotCount);
  }

  /** Adds hard links to the exported segments to {@code directory}. */
  static void restoreSegments(Path exportDirectory, Path directory) throws IOException {
    for (String name : List.of(WHOLE_RECORDS_DIRECTORY, BODIES_DIRECTORY, EXTENSIONS_DIRECTORY)) {
      Path target = Files.createDirectories(directory.resolve(name));
      // A snapshot transfer copies files only, so an empty export has no directory.
      if (Files.exists(exportDirectory.resolve(name))) {
        try (DirectoryStream<Path> files =
            Files.newDirectoryStream(exportDirectory.resolve(name))) {
          for (Path file : files) {
            Files.createLink(target.resolve(file.getFileName()), file);
          }
        }
      }
    }
  }

  /** Adds the record at {@code offset}, and its extension if that has the next number. */
  void addRecord(byte[] records, int offset, long reference) throws IOException {
    if (Math.max(reference, ~reference) >= Archive.FIRST_SHARED_GROUP
        && extensions.getEndPosition() < Archive.FIRST_SHARED_GROUP) {
      extensions.skipTo(Archive.FIRST_SHARED_GROUP);
    }
    RecordLayout layout = RecordLayout.forTag(records[offset]);
    if (reference == extensions.getEndPosition()) {
      layout.extension.gatherBytes(records, offset, content.array());
      extensions.addSlot(content.array());
    }
    layout.body.gatherBytes(records, offset, content.array());
    content
        .putShort(BODY_LENGTH, (short) (reference >> Integer.SIZE))
        .putInt(BODY_LENGTH + Short.BYTES, (int) reference);
    bodies.addSlot(content.array());
  }

  void flush(CachePolicy cachePolicy) throws IOException {
    extensions.flush(cachePolicy);
    bodies.flush(cachePolicy);
  }

  /** Returns a flushed record, or null if it has been deleted. */
  byte @Nullable [] readRecord(long position) throws IOException {
    if (position < wholeRecordCount) {
      byte[] slot = wholeRecords.readSlot(position);
      return slot == null ? null : Arrays.copyOf(slot, RECORD_LENGTH);
    }
    byte[] body = bodies.readSlot(position);
    if (body == null) {
      return null;
    }
    long reference = getReference(body);
    byte[] extension = reference < 0 ? new byte[EXTENSION_LENGTH] : extensions.readSlot(reference);
    if (extension == null) {
      return null;
    }
    byte[] record = new byte[RECORD_LENGTH];
    RecordLayout layout = RecordLayout.forTag(body[0]);
    layout.body.scatterBytes(body, record);
    layout.extension.scatterBytes(extension, record);
    return record;
  }

  /** Deletes the segments that no record from {@code position} on needs. */
  void deleteBefore(long position, long maxExtensionDistance) throws IOException {
    byte[] lastDeleted = null;
    try {
      lastDeleted = bodies.readSlot(Math.min(position, bodies.getEndPosition()) - 1);
    } catch (UnreadableSegmentException e) {
      // A later truncation deletes the extensions.
    }
    wholeRecords.deleteBefore(position);
    bodies.deleteBefore(position);
    if (lastDeleted != null) {
      // At least this many extensions existed when any retained record was added.
      long extensionCount = Math.max(getReference(lastDeleted), ~getReference(lastDeleted));
      extensions.deleteBefore(extensionCount - maxExtensionDistance);
    }
  }

  /**
   * Puts immutable files with the flushed records in {@code directory}; see {@link
   * SegmentFiles#exportTo}.
   */
  Map<Path, Long> exportTo(Path directory) throws IOException {
    Map<Path, Long> checksums =
        new HashMap<>(wholeRecords.exportTo(directory.resolve(WHOLE_RECORDS_DIRECTORY)));
    checksums.putAll(bodies.exportTo(directory.resolve(BODIES_DIRECTORY)));
    checksums.putAll(extensions.exportTo(directory.resolve(EXTENSIONS_DIRECTORY)));
    return checksums;
  }

  void scrubSegments(LongConsumer rateLimiter) throws IOException {
    bodies.scrubSegments(rateLimiter);
    extensions.scrubSegments(rateLimiter);
  }

  private static long getReference(byte[] body) {
    ByteBuffer fields = ByteBuffer.wrap(body).position(BODY_LENGTH);
    return ((long) fields.getShort() << Integer.SIZE) | Integer.toUnsignedLong(fields.getInt());
  }

  @Override
  public void close() {
    List.of(wholeRecords, bodies, extensions).forEach(SlotLog::close);
  }
}
