package org.offpay.admin.backup.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileIo;
import org.offpay.ledgerclient.admin.LogChunk;

/** Appends to one shard's saved log. One thread appends; any thread may read the range. */
public final class SavedLogWriter {
  public static final long DEFAULT_SEGMENT_BYTES = 64 << 20;

  /** Records a fork, which would look like a gap once the cluster has compacted its log. */
  private static final String FORK_FILE = "forked";

  private final Path directory;
  private final long segmentBytes;
  private volatile SavedRange range = SavedRange.EMPTY;
  private @Nullable SavedSegment segment;
  private long sizeBytes;
  private final Map<Path, Long> intactSizesByFile = new LinkedHashMap<>();
  private byte[] lastEntry = new byte[0];

  /**
   * Opens the log after the last intact entry of its last segment. Whatever follows is removed only
   * once the cluster answers, because until then it may be the only copy.
   */
  public SavedLogWriter(Path directory, long segmentBytes) throws IOException {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    DurableFiles.createDirectories(directory);
    if (Files.exists(directory.resolve(FORK_FILE))) {
      throw new IOException(Files.readString(directory.resolve(FORK_FILE)));
    }
    List<SavedSegment> segments = SavedSegment.listSegments(directory);
    for (int index = segments.size() - 1; index >= 0 && segment == null; index--) {
      resumeSegment(segments.get(index));
    }
  }

  /** Deletes the segments that hold only entries before {@code index}. It may overlap an append. */
  public static void deleteBefore(Path directory, long index) throws IOException {
    List<SavedSegment> segments = SavedSegment.listSegments(directory);
    for (int next = 1; next < segments.size() && segments.get(next).firstIndex() <= index; next++) {
      Files.delete(segments.get(next - 1).file());
    }
  }

  /** Returns the entries that are durable. */
  public SavedRange getRange() {
    return range;
  }

  /**
   * Saves the entries of {@code chunk} durably. It starts with the last saved entry, which shows
   * that both belong to one log, or else starts a new run.
   */
  public void appendChunk(LogChunk chunk) throws IOException {
    List<byte[]> entries = chunk.entries();
    boolean overlaps = !entries.isEmpty() && chunk.firstIndex() == range.lastIndex();
    if (chunk.commitIndex() < range.lastIndex()
        || (overlaps && !Arrays.equals(entries.get(0), lastEntry))) {
      String message =
          ("the cluster no longer has entry %d of %s, as after a recovery override:"
                  + " follow it into a new directory")
              .formatted(range.lastIndex(), directory);
      DurableFiles.write(directory.resolve(FORK_FILE), message.getBytes(UTF_8));
      throw new IOException(message);
    }
    removeUnreadableTail();
    int skippedCount = overlaps ? 1 : 0;
    if (entries.size() > skippedCount) {
      appendEntries(
          chunk.firstIndex() + skippedCount, entries.subList(skippedCount, entries.size()));
    }
  }

  private void appendEntries(long firstIndex, List<byte[]> entries) throws IOException {
    boolean startsRun = range.isEmpty() || firstIndex != range.lastIndex() + 1;
    if (segment == null || startsRun || sizeBytes >= segmentBytes) {
      segment =
          SavedSegment.create(directory, startsRun ? firstIndex : range.firstIndex(), firstIndex);
      sizeBytes = 0;
    }
    ByteBuffer records =
        ByteBuffer.allocate(
            entries.stream().mapToInt(entry -> SavedSegment.HEADER_BYTES + entry.length).sum());
    for (int offset = 0; offset < entries.size(); offset++) {
      SavedSegment.writeEntry(records, firstIndex + offset, entries.get(offset));
    }
    try (FileChannel channel = FileIo.openOrCreate(segment.file())) {
      FileIo.writeFully(channel, sizeBytes, records.flip());
      channel.force(false);
    }
    if (sizeBytes == 0) {
      DurableFiles.sync(directory);
    }
    sizeBytes += records.limit();
    lastEntry = entries.get(entries.size() - 1);
    range = new SavedRange(segment.runIndex(), firstIndex + entries.size() - 1);
  }

  private void resumeSegment(SavedSegment last) throws IOException {
    long index = last.firstIndex();
    try (InputStream input = last.openInput()) {
      for (byte[] entry = SavedSegment.readEntry(input, index);
          entry != null;
          entry = SavedSegment.readEntry(input, ++index)) {
        sizeBytes += SavedSegment.HEADER_BYTES + entry.length;
        lastEntry = entry;
      }
    }
    intactSizesByFile.put(last.file(), sizeBytes);
    if (sizeBytes == 0) {
      return;
    }
    DurableFiles.sync(last.file());
    segment = last;
    range = new SavedRange(last.runIndex(), index - 1);
  }

  private void removeUnreadableTail() throws IOException {
    for (Map.Entry<Path, Long> intact : intactSizesByFile.entrySet()) {
      if (intact.getValue() == 0) {
        Files.deleteIfExists(intact.getKey());
        DurableFiles.sync(directory);
      } else {
        try (FileChannel channel = FileIo.openOrCreate(intact.getKey())) {
          channel.truncate(intact.getValue()).force(true);
        }
      }
    }
    intactSizesByFile.clear();
  }
}
