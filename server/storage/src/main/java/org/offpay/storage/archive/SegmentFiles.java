package org.offpay.storage.archive;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.FileAppender;
import org.offpay.io.FileAppender.CachePolicy;
import org.offpay.io.FileIo;
import org.offpay.io.FileScanner;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a {@link SlotLog}. A segment is a run of fixed-size slots, named after the position
 * of its first one. It ends at a multiple of the segment's slot count, so that replicas with the
 * same slots have the same files. Only the last segment is ever appended to, and it is never
 * hard-linked. One thread writes; any thread reads.
 */
final class SegmentFiles implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFiles.class);
  static final String SUFFIX = ".segment";
  private static final int MAX_OPEN_FILES = 64;

  private final Path directory;
  private final int slotLength;
  private final int segmentSlotCount;
  private final NavigableSet<Long> firstPositions = new ConcurrentSkipListSet<>();
  private final LoadingCache<Long, FileChannel> readChannels;

  /** The checksums of the segments that this instance has sealed or exported, by first position. */
  private final Map<Long, Long> checksums = new HashMap<>();

  private @Nullable ByteBuffer writeBuffer;
  private @Nullable SegmentWriter tail;
  private boolean exceedsCachedRate;

  SegmentFiles(Path directory, int slotLength, int segmentSlotCount) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.slotLength = slotLength;
    this.segmentSlotCount = segmentSlotCount;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        firstPositions.add(parseFirstPosition(file));
      }
    }
    readChannels =
        Caffeine.newBuilder()
            .maximumSize(MAX_OPEN_FILES)
            .executor(Runnable::run)
            .<Long, FileChannel>removalListener((position, channel, cause) -> closeFile(channel))
            .build(position -> FileChannel.open(resolveSegment(directory, position)));
  }

  /**
   * Replaces a snapshot's last segment with a copy that takes further slots, unless it is full or
   * damaged. Call it before any read or append.
   */
  void reopenTail(long endPosition) throws IOException {
    if (firstPositions.isEmpty()
        || firstPositions.last() / segmentSlotCount != endPosition / segmentSlotCount) {
      return;
    }
    long firstPosition = firstPositions.last();
    Path file = resolveSegment(directory, firstPosition);
    if (Files.size(file) != (endPosition - firstPosition) * slotLength) {
      return;
    }
    try {
      SegmentVerifier.verifySegment(file);
    } catch (IOException e) {
      LOGGER.warn("Starting a new segment after a damaged one: {}", e.toString());
      return;
    }
    Path link = Files.move(file, directory.resolveSibling("tail.tmp"));
    SegmentWriter copy = createTail(firstPosition, CachePolicy.BYPASS);
    FileScanner.scanFile(link, chunk -> copy.appendSlots(chunk, CachePolicy.BYPASS));
    Files.delete(link);
  }

  /** Appends whole slots, of which the first has {@code position}. */
  void appendSlots(long position, ByteBuffer slots, CachePolicy preferredPolicy)
      throws IOException {
    for (long next = position; slots.hasRemaining(); ) {
      CachePolicy cachePolicy = exceedsCachedRate ? CachePolicy.BYPASS : preferredPolicy;
      int slotCount =
          (int)
              Math.min(slots.remaining() / slotLength, segmentSlotCount - next % segmentSlotCount);
      SegmentWriter writer = tail == null ? createTail(next, cachePolicy) : tail;
      writer.appendSlots(slots.slice(slots.position(), slotCount * slotLength), cachePolicy);
      slots.position(slots.position() + slotCount * slotLength);
      next += slotCount;
      if (next % segmentSlotCount == 0) {
        sealTail();
      }
    }
  }

  /** Returns the segment of {@code position} if it spans a whole range, and otherwise null. */
  @Nullable Path findFullSegment(long position, long endPosition) {
    long firstPosition = position - position % segmentSlotCount;
    long nextPosition =
        Objects.requireNonNullElse(firstPositions.higher(firstPosition), endPosition);
    return firstPositions.contains(firstPosition)
            && nextPosition - firstPosition == segmentSlotCount
        ? resolveSegment(directory, firstPosition)
        : null;
  }

  /** Fills {@code slot} from a written position, or returns false if its segment was deleted. */
  boolean readSlot(long position, byte[] slot) throws IOException {
    while (true) {
      Long firstPosition = firstPositions.floor(position);
      if (firstPosition == null) {
        return false;
      }
      try {
        FileIo.readFully(
            readChannels.get(firstPosition),
            (position - firstPosition) * slotLength,
            ByteBuffer.wrap(slot));
        return true;
      } catch (ClosedByInterruptException e) {
        throw e;
      } catch (ClosedChannelException e) {
        // The cache evicted the channel during the read.
        readChannels.invalidate(firstPosition);
      } catch (CompletionException e) {
        if (firstPositions.contains(firstPosition)) {
          throw new IOException("cannot open segment " + firstPosition, e);
        }
      }
    }
  }

  /**
   * Deletes the segments that end at or before {@code position}; the last ends at {@code
   * endPosition}.
   */
  void deleteBefore(long position, long endPosition) throws IOException {
    for (long firstPosition : List.copyOf(firstPositions.headSet(position))) {
      Long nextPosition = firstPositions.higher(firstPosition);
      if ((nextPosition == null ? endPosition : nextPosition) > position) {
        return;
      }
      if (nextPosition == null) {
        sealTail();
      }
      firstPositions.remove(firstPosition);
      checksums.remove(firstPosition);
      Files.delete(resolveSegment(directory, firstPosition));
      readChannels.invalidate(firstPosition);
    }
  }

  /** Hard-links the sealed segments, copies the tail, and returns the known checksums. */
  Map<Path, Long> exportTo(Path targetDirectory) throws IOException {

    Files.createDirectories(targetDirectory);
    for (long firstPosition : firstPositions) {
      Path source = resolveSegment(directory, firstPosition);
      Path target = resolveSegment(targetDirectory, firstPosition);
      if (tail != null && firstPosition == firstPositions.last()) {
        tail.trimPadding();
        checksums.put(firstPosition, tail.getChecksum());
        Files.copy(source, target);
      } else {
        Files.createLink(target, source);
      }
    }
    return checksums.entrySet().stream()
        .collect(
            Collectors.toMap(
                entry -> resolveSegment(targetDirectory, entry.getKey()), Map.Entry::getValue));
  }

  List<Path> listFiles() {
    return firstPositions.stream().map(position -> resolveSegment(directory, position)).toList();
  }

  private SegmentWriter createTail(long firstPosition, CachePolicy cachePolicy) throws IOException {
    writeBuffer = Objects.requireNonNullElseGet(writeBuffer, FileAppender::allocateBuffer);
    tail = new SegmentWriter(resolveSegment(directory, firstPosition), cachePolicy, writeBuffer);
    firstPositions.add(firstPosition);
    return tail;
  }

  void sealTail() throws IOException {
    if (tail != null) {
      checksums.put(firstPositions.last(), tail.getChecksum());
      exceedsCachedRate = tail.exceedsCachedRate();
      tail.close();
      tail = null;
    }
  }

  static long parseFirstPosition(Path file) throws CorruptStorageException {
    try {
      return Long.parseLong(file.getFileName().toString().replace(SUFFIX, ""));
    } catch (NumberFormatException e) {
      throw new CorruptStorageException(file, "its name is not a position");
    }
  }

  private static Path resolveSegment(Path parent, long firstPosition) {
    return parent.resolve(String.format(Locale.ROOT, "%019d%s", firstPosition, SUFFIX));
  }

  private static void closeFile(@Nullable Closeable file) {
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot close an archive segment", e);
    }
  }

  @Override
  public void close() {
    closeFile(tail);
    readChannels.invalidateAll();
  }
}
