package org.offpay.consensus.log;

import com.alipay.sofa.jraft.entity.LogEntry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.Disk;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
import org.offpay.io.FileAppender;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A contiguous sequence of entries in {@link Segment}s. One thread changes it, and every change is
 * durable on return; any thread may read it. No lock is held during disk access.
 */
public final class SegmentedLog implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(SegmentedLog.class);

  /** Compacted segments that are kept for reuse: an overwrite syncs faster than an append. */
  private static final int MAX_OBSOLETE_SEGMENTS = 10;

  private final Path directory;
  private final long segmentBytes;
  private final Disk disk;
  private final ByteBuffer writeBuffer = FileAppender.allocateBuffer();

  /** By first index. Every segment holds at least one entry. */
  private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();

  /** Open on the last segment from its first append until it is full or truncated. */
  private @Nullable FileAppender appender;

  private volatile long firstIndexKept;

  /** Receives no further entry, so that a snapshot can make it obsolete. */
  private volatile @Nullable Segment damagedSegment;

  private volatile long lastIndex;

  /** A segment is closed once it holds {@code segmentBytes}. Call {@link #load} next. */
  public SegmentedLog(Path directory, long segmentBytes, Disk disk) {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    this.disk = disk;
  }

  /**
   * Verifies the segments from the one that holds {@code snapshotIndex}, and deletes earlier ones.
   * The last segment is cut at its first invalid record. If that removes an acknowledged entry
   * instead of a torn write, replica recovery detects that the log is behind.
   *
   * @throws CorruptStorageException if an entry before the last segment is damaged or missing
   */
  public void load(long snapshotIndex, Consumer<LogEntry> visitor) throws IOException {
    DurableFiles.createDirectories(directory);
    List<Path> files = Segment.listFiles(directory);
    for (int i = 0; i < files.size(); i++) {
      Path file = files.get(i);
      boolean isLast = i == files.size() - 1;
      if (!isLast && Segment.parseFirstIndex(files.get(i + 1)) <= snapshotIndex) {
        Segment.deleteFile(file);
        continue;
      }
      checkContinuity(file, snapshotIndex);
      if (isLast) {
        loadLastSegment(file, visitor);
      } else {
        publishSegment(Segment.open(file, visitor));
      }
    }
  }

  /** Returns whether a {@link #load} has cut the log at damage since {@link #clearLossMarker}. */
  public boolean hasLossMarker() {
    return Files.exists(getLossMarker());
  }

  public void clearLossMarker() throws IOException {
    Files.deleteIfExists(getLossMarker());
  }

  /** Returns the index of the first stored entry, or 1 if there is none. */
  public long getFirstIndex() {
    Map.Entry<Long, Segment> first = segments.firstEntry();
    return first == null ? 1 : first.getKey();
  }

  /** Returns the index of the last durable entry, or 0 if there is none. */
  public long getLastIndex() {
    return lastIndex;
  }

  /** Returns null if the log does not hold {@code index}. */
  public @Nullable LogEntry readEntry(long index) throws IOException {
    Segment segment = findSegment(index);
    try {
      return segment == null ? null : segment.readEntry(index);
    } catch (IOException e) {
      if (findSegment(index) == null) {
        return null; // The segment was recycled during the read.
      }
      throw e;
    }
  }

  /** Appends consecutive entries with one fdatasync. An empty log may start at any index. */
  public void appendEntries(List<LogEntry> entries) throws IOException {
    appendEntries(entries, IORunnable.noop());
  }

  /** Runs {@code afterSync} once the entries are durable, as part of the same disk operation. */
  void appendEntries(List<LogEntry> entries, IORunnable afterSync) throws IOException {
    disk.runDurableWrite(
        targetDisk -> {
          writeEntries(entries, targetDisk);
          afterSync.run();
        });
  }

  private void writeEntries(List<LogEntry> entries, Disk targetDisk) throws IOException {
    long firstIndex = entries.get(0).getId().getIndex();
    if (lastIndex != 0 && firstIndex != lastIndex + 1) {
      throw new IOException("cannot append index " + firstIndex + " after index " + lastIndex);
    }
    Segment segment = findSegment(lastIndex);
    if (segment == null
        || segment.getSizeBytes() >= segmentBytes
        || segment.equals(damagedSegment)) {
      closeAppender();
      Segment obsolete = countObsoleteSegments() > 0 ? segments.pollFirstEntry().getValue() : null;
      segment = Segment.create(directory, firstIndex, obsolete);
    }
    if (appender == null) {
      appender = segment.openAppender(writeBuffer, targetDisk);
    }
    segment.appendEntries(entries, appender, targetDisk);
    publishSegment(segment);
  }

  /**
   * Verifies the segments that are still needed, and returns the damage of the last damaged one.
   *
   * @param committedIndex later entries are skipped, because they may be truncated meanwhile
   * @param rateLimiter gets the size of each read, and may block or throw
   */
  public Optional<IOException> findDamage(long committedIndex, LongConsumer rateLimiter) {
    for (Segment segment : segments.headMap(committedIndex, true).descendingMap().values()) {
      try {
        if (isNeeded(segment)) {
          segment.verifyThrough(committedIndex, rateLimiter);
        }
      } catch (IOException e) {
        // Otherwise the segment was recycled during the read.
        if (isNeeded(segment)) {
          damagedSegment = segment;
          return Optional.of(e);
        }
      }
    }
    return Optional.empty();
  }

  /** Returns whether the segment that {@link #findDamage} reported last is still needed. */
  public boolean hasDamage() {
    Segment segment = damagedSegment;
    return segment != null && isNeeded(segment);
  }

  private boolean isNeeded(Segment segment) {
    Long nextFirstIndex = segments.higherKey(segment.getFirstIndex());
    return segment.equals(findSegment(segment.getFirstIndex()))
        && (nextFirstIndex == null || nextFirstIndex > firstIndexKept);
  }

  /** Allows the space of the entries before {@code index} to be reused. */
  public void discardBefore(long index) throws IOException {
    firstIndexKept = index;
    Segment damaged = damagedSegment;
    int maxObsoleteCount =
        damaged != null && segments.containsValue(damaged) ? 0 : MAX_OBSOLETE_SEGMENTS;
    while (countObsoleteSegments() > maxObsoleteCount) {
      segments.pollFirstEntry().getValue().delete();
    }
  }

  /** Removes the entries after {@code index}; 0 empties the log. */
  public void truncateAfter(long index) throws IOException {
    closeAppender();
    lastIndex = index < getFirstIndex() ? 0 : Math.min(index, lastIndex);
    while (segments.higherKey(lastIndex) != null) {
      segments.pollLastEntry().getValue().delete();
    }
    if (!segments.isEmpty()) {
      segments.lastEntry().getValue().truncateAfter(lastIndex);
    }
  }

  @Override
  public void close() throws IOException {
    for (Segment segment : segments.values()) {
      segment.close();
    }
    closeAppender();
  }

  private void closeAppender() throws IOException {
    if (appender != null) {
      appender.close();
      appender = null;
    }
  }

  private void checkContinuity(Path file, long snapshotIndex) throws CorruptStorageException {
    long firstIndex = Segment.parseFirstIndex(file);
    if (segments.isEmpty() ? firstIndex > snapshotIndex + 1 : firstIndex != lastIndex + 1) {
      throw new CorruptStorageException(
          directory,
          "segment %s follows valid index %d"
              .formatted(file.getFileName(), segments.isEmpty() ? snapshotIndex : lastIndex));
    }
  }

  private void loadLastSegment(Path file, Consumer<LogEntry> visitor) throws IOException {
    Segment segment;
    try {
      segment = Segment.open(file, visitor);
    } catch (CorruptStorageException e) {
      if (e.isUnreadable()) {
        throw e; // It may hold entries, so it is set aside instead of deleted.
      }
      logger.warn("Deleting the last log segment, which has no valid header: {}", e.getMessage());
      if (Segment.hasFirstRecord(file)) {
        markLostEntries(file);
      }
      Segment.deleteFile(file);
      return;
    }
    if (segment.hasRecordAfterGap()) {
      markLostEntries(file);
    }
    if (segment.getLastIndex() < segment.getFirstIndex()) {
      segment.delete();
    } else {
      segment.truncateAfter(segment.getLastIndex());
      publishSegment(segment);
    }
  }

  /** The marker is durable before the cut removes the evidence. */
  private void markLostEntries(Path file) throws IOException {
    logger.error("{} is damaged, and is cut before entries that may have been acknowledged", file);
    DurableFiles.write(getLossMarker(), new byte[0]);
  }

  private Path getLossMarker() {
    return directory.resolve("lost-entries");
  }

  private void publishSegment(Segment segment) {
    segments.putIfAbsent(segment.getFirstIndex(), segment);
    lastIndex = segment.getLastIndex();
  }

  private @Nullable Segment findSegment(long index) {
    Map.Entry<Long, Segment> entry = index <= lastIndex ? segments.floorEntry(index) : null;
    return entry == null ? null : entry.getValue();
  }

  private int countObsoleteSegments() {
    return segments.headMap(firstIndexKept, true).size() - 1;
  }
}
