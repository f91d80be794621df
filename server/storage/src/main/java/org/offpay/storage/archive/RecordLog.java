package org.offpay.storage.archive;

import static org.offpay.ledger.api.feed.FeedCodec.RECORD_LENGTH;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.FileAppender.CachePolicy;
import org.offpay.ledger.store.Archive;
import org.offpay.storage.engine.BackgroundWriter;
import org.offpay.storage.engine.ReadWatchdog;
import org.offpay.storage.engine.StorageException;
import org.offpay.storage.engine.StoreHealth;

/**
 * The archive's records. An append copies the record into a ring buffer, which a background thread
 * writes to {@link RecordFiles} one chunk at a time. The ring also serves reads of recent records.
 * One thread appends; any thread reads a position whose append happened before.
 */
public final class RecordLog implements AutoCloseable {
  private static final int RING_CHUNK_COUNT = 16;
  private static final long FETCH_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Path directory;
  private final StoreHealth health;
  private final ReadWatchdog watchdog;
  private final int chunkSlotCount;
  private final long wholeRecordCount;
  private final RecordFiles files;
  private final BackgroundWriter writer;
  private final byte[] ring;
  private final long[] extensionReferences;
  private final Queue<CompletableFuture<Void>> chunkWrites = new ArrayDeque<>();
  private long endPosition;
  private long submittedPosition;
  private long extensionCount;
  private long maxExtensionDistance;

  /** The first position that the ring still holds. */
  private volatile long ringStartPosition;

  private volatile CachePolicy cachePolicy = CachePolicy.BYPASS;
  private volatile SegmentSource segmentSource = SegmentSource.NONE;

  /** Opens the archive's subdirectories of {@code directory}, which {@code state} describes. */
  public RecordLog(
      Path directory,
      ArchiveState state,
      int chunkSlotCount,
      int segmentSlotCount,
      StoreHealth health,
      ReadWatchdog watchdog)
      throws IOException {
    this.directory = directory;
    this.health = health;
    this.watchdog = watchdog;
    this.chunkSlotCount = chunkSlotCount;
    endPosition = state.endPosition();
    wholeRecordCount = state.wholeRecordCount();
    extensionCount = state.extensionCount();
    maxExtensionDistance = state.maxExtensionDistance();
    submittedPosition = endPosition;
    ringStartPosition = endPosition;
    files = new RecordFiles(directory, state, chunkSlotCount, segmentSlotCount);
    extensionReferences = new long[RING_CHUNK_COUNT * chunkSlotCount];
    ring = new byte[extensionReferences.length * RECORD_LENGTH];
    writer = new BackgroundWriter("store-archive", health);
  }

  /** Adds hard links to the exported segments to {@code directory}. */
  public static void restoreSegments(Path exportDirectory, Path directory) throws IOException {
    RecordFiles.restoreSegments(exportDirectory, directory);
  }

  /** Applies to later writes. Any thread may call it. */
  public void setCachePolicy(CachePolicy policy) {
    cachePolicy = policy;
  }

  public void setSegmentSource(SegmentSource source) {
    segmentSource = source;
  }

  /** Only for the appending thread. */
  public ArchiveState getState() {
    return new ArchiveState(endPosition, wholeRecordCount, extensionCount, maxExtensionDistance);
  }

  /**
   * Starts to put immutable files with exactly the current records in {@code targetDirectory}, and
   * completes with the checksums that are known.
   */
  public CompletableFuture<Map<Path, Long>> exportSegments(Path targetDirectory) {
    submitRecords();
    return writer.submitCall(
        "export segments to " + targetDirectory, () -> files.exportTo(targetDirectory));
  }

  /** Verifies the segments that are in no snapshot yet. Any thread may call it. */
  public void scrubSegments(LongConsumer rateLimiter) throws IOException {
    files.scrubSegments(rateLimiter);
  }

  /** Returns the number under which the next record's extension will be stored. */
  long allocateExtension() {
    return extensionCount++;
  }

  void startSharedExtensions() {
    extensionCount = Math.max(extensionCount, Archive.FIRST_SHARED_GROUP);
  }

  long appendRecord(byte[] record) {
    return appendRecord(
        record, RecordLayout.needsExtension(record) ? allocateExtension() : ~extensionCount);
  }

  long appendRecord(byte[] record, long extensionReference) {
    if (extensionReference >= 0) {
      maxExtensionDistance = Math.max(maxExtensionDistance, extensionCount - extensionReference);
    }
    long position = endPosition++;
    int slot = getRingSlot(position);
    System.arraycopy(record, 0, ring, slot * RECORD_LENGTH, RECORD_LENGTH);
    extensionReferences[slot] = extensionReference;
    if (endPosition % chunkSlotCount == 0) {
      startChunk();
    }
    return position;
  }

  /** Returns null unless the ring still holds the record. */
  byte @Nullable [] readRecentRecord(long position) {
    if (position < ringStartPosition) {
      return null;
    }
    int offset = getRingSlot(Objects.checkIndex(position, endPosition)) * RECORD_LENGTH;
    byte[] record = Arrays.copyOfRange(ring, offset, offset + RECORD_LENGTH);
    // As in a sequence lock, the copy is valid if its slot has not been released since.
    VarHandle.loadLoadFence();
    return position >= ringStartPosition ? record : null;
  }

  /** Waits for a segment that the source is fetching if {@code isUrgent}, and otherwise throws. */
  byte @Nullable [] readRecord(long position, boolean isUrgent) {
    byte[] recent = readRecentRecord(position);
    if (recent != null) {
      return recent;
    }
    while (true) {
      try {
        return readStoredRecord(position);
      } catch (IOException e) {
        health.requireHealthy();
        if (!(e instanceof UnreadableSegmentException unreadable)
            || !segmentSource.requestSegment(
                directory.relativize(unreadable.getFile()).toString(),
                unreadable.getFile(),
                isUrgent)) {
          throw health.recordFailure("read record " + position + " in " + directory, e);
        }
        if (!isUrgent) {
          throw new Archive.UnavailableException(
              "the replica has not yet fetched the archive segment with record " + position);
        }
        LockSupport.parkNanos(FETCH_POLL_NANOS);
      }
    }
  }

  private byte @Nullable [] readStoredRecord(long position) throws IOException {
    watchdog.startRead();
    try {
      byte[] record = files.readRecord(position);
      // After close, the directory may already belong to another store.
      health.requireHealthy();
      return record;
    } finally {
      watchdog.finishRead();
    }
  }

  /** Fails the store, because no segment holds the retained record at {@code position}. */
  StorageException recordMissingSegment(long position) {
    return health.recordFailure(
        "read record " + position,
        new CorruptStorageException(directory, "a retained archive segment is missing"));
  }

  void deleteBefore(long position) {
    long distance = maxExtensionDistance;
    writer.submitWrite(
        "delete segments in " + directory, () -> files.deleteBefore(position, distance));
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

  /** Queues the records since the last call. They never span two chunks, so they are contiguous. */
  private CompletableFuture<Void> submitRecords() {
    int fromSlot = getRingSlot(submittedPosition);
    int toSlot = fromSlot + (int) (endPosition - submittedPosition);
    submittedPosition = endPosition;
    return writer.submitWrite(
        "append to a segment in " + directory, () -> writeRecords(fromSlot, toSlot));
  }

  private void writeRecords(int fromSlot, int toSlot) throws IOException {
    for (int slot = fromSlot; slot < toSlot; slot++) {
      files.addRecord(ring, slot * RECORD_LENGTH, extensionReferences[slot]);
    }
    files.flush(cachePolicy);
  }

  private int getRingSlot(long position) {
    return (int) (position % extensionReferences.length);
  }

  @Override
  public void close() {
    writer.close();
    files.close();
  }
}
