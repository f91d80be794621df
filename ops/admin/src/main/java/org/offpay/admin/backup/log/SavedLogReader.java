package org.offpay.admin.backup.log;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.offpay.io.CorruptStorageException;

/**
 * Reads a saved log from an index to the end of its run. Damage is an error and never looks like
 * the end; only an unconfirmed write at the very end may be torn.
 */
public final class SavedLogReader implements Closeable {
  private final Deque<SavedSegment> segments = new ArrayDeque<>();
  private final boolean isLastRun;
  private final long confirmedIndex;
  private Path file;
  private @Nullable SavedSegment currentSegment;
  private InputStream input = InputStream.nullInputStream();
  private long remainingBytes;
  private long nextIndex;
  private final long fromIndex;

  /** {@code confirmedIndex} is the last entry that the follower has recorded as durable. */
  public SavedLogReader(Path directory, long fromIndex, long confirmedIndex) throws IOException {
    List<SavedSegment> all = SavedSegment.listSegments(directory);
    long runIndex =
        all.stream()
            .mapToLong(SavedSegment::runIndex)
            .filter(index -> index <= fromIndex)
            .max()
            .orElse(0);
    for (SavedSegment segment : all) {
      if (segment.runIndex() == runIndex) {
        if (segment.firstIndex() <= fromIndex) {
          segments.clear();
        }
        segments.add(segment);
      }
    }
    this.fromIndex = fromIndex;
    this.confirmedIndex = confirmedIndex;
    isLastRun = all.stream().noneMatch(segment -> segment.runIndex() > runIndex);
    file = directory;
    nextIndex =
        segments.isEmpty() ? fromIndex : Math.min(fromIndex, segments.getFirst().firstIndex());
  }

  /** Returns the next entry that changes the ledger, or null at the end. */
  public byte @Nullable [] readEntry() throws IOException {
    for (byte[] entry = readRecord(); entry != null; entry = readRecord()) {
      if (nextIndex++ >= fromIndex && entry.length > 0) {
        return entry;
      }
    }
    return null;
  }

  private byte @Nullable [] readRecord() throws IOException {
    if (remainingBytes == 0 && !segments.isEmpty()) {
      openSegment(segments.remove());
    }
    byte[] entry = remainingBytes > 0 ? SavedSegment.readEntry(input, nextIndex) : null;
    if (entry == null && remainingBytes > 0 && nextIndex < fromIndex) {
      entry = skipToFirstEntry();
    }
    if (entry != null) {
      remainingBytes -= SavedSegment.HEADER_BYTES + entry.length;
    } else if (!segments.isEmpty()
        || (isLastRun ? nextIndex <= confirmedIndex : remainingBytes > 0)) {
      throw new CorruptStorageException(file, "entry " + nextIndex + " is damaged or missing");
    }
    return entry;
  }

  /** Passes over damage in entries that the caller has not asked for. */
  private byte @Nullable [] skipToFirstEntry() throws IOException {
    SavedSegment segment = requireNonNull(currentSegment);
    OptionalInt offset = segment.findEntryOffset(fromIndex);
    nextIndex = fromIndex;
    if (offset.isEmpty()) {
      return null;
    }
    input.close();
    input = segment.openInput();
    input.skipNBytes(offset.getAsInt());
    remainingBytes = Files.size(file) - offset.getAsInt();
    return SavedSegment.readEntry(input, nextIndex);
  }

  private void openSegment(SavedSegment segment) throws IOException {
    input.close();
    file = segment.file();
    currentSegment = segment;
    if (segment.firstIndex() != nextIndex) {
      throw new CorruptStorageException(
          file, "the entries before it, from " + nextIndex + " on, are missing");
    }
    remainingBytes = Files.size(file);
    input = segment.openInput();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
