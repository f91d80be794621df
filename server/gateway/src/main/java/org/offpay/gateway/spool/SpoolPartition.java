package org.offpay.gateway.spool;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.transport.Scheduler;

/** The segments of one partition, and the cursor of their replay. Confined to the spool's owner. */
public final class SpoolPartition {
  /** A segment takes no further record at this size. Release 0.6.0 wrote files of up to 64 MiB. */
  static final int MAX_SEGMENT_BYTES = 512 << 10;

  /** A new segment collects records for this long. Most of the journal's are decided meanwhile. */
  private static final long COLLECTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The segment at the cursor, and the next. */
  private static final int MAX_LOADED_SEGMENTS = 2;

  /** Consecutive packets of one segment. */
  public final class Batch {
    private final SpoolSegment segment;
    private final List<KeyedPacket> packets;

    private Batch(SpoolSegment segment, List<KeyedPacket> packets) {
      this.segment = segment;
      this.packets = packets;
    }

    public List<KeyedPacket> getPackets() {
      return packets;
    }

    /** Call it once. Unless {@code isReleased}, the whole segment is replayed again later. */
    public void finishReplay(boolean isReleased) {
      replayingCount -= packets.size();
      segment.unfinishedCount -= packets.size();
      segment.hasRetainedPackets |= !isReleased;
      if (segment.unfinishedCount == 0) {
        finishSegment(segment);
      }
    }
  }

  private final Partition partition;
  private final SpoolLog log;
  private final Scheduler owner;
  private final Supplier<SpoolFile> fileFactory;

  /** In the order of replay. */
  private final Set<SpoolSegment> segments = new LinkedHashSet<>();

  /** What is left of each loaded segment. */
  private final Deque<Batch> loadedBatches = new ArrayDeque<>();

  private @Nullable SpoolSegment openSegment;
  private boolean isLoading;
  private int replayingCount;

  // Published for the gauges.
  private volatile long byteCount;
  private volatile @Nullable SpoolFile oldestFile;

  SpoolPartition(
      Partition partition, SpoolLog log, Scheduler owner, Supplier<SpoolFile> fileFactory) {
    this.partition = partition;
    this.log = log;
    this.owner = owner;
    this.fileFactory = fileFactory;
  }

  public Partition getPartition() {
    return partition;
  }

  /** Returns the number of packets in the batches that have not finished. */
  public int getReplayingCount() {
    return replayingCount;
  }

  /**
   * Returns the oldest 1 to {@code maxCount} packets, or null if none is ready. {@code
   * loadListener} runs when more have been read from the disk.
   */
  public @Nullable Batch takeBatch(int maxCount, Runnable loadListener) {
    Batch rest = loadedBatches.poll();
    Batch batch = rest;
    if (rest != null && rest.packets.size() > maxCount) {
      batch = new Batch(rest.segment, rest.packets.subList(0, maxCount));
      loadedBatches.addFirst(
          new Batch(
              rest.segment, List.copyOf(rest.packets.subList(maxCount, rest.packets.size()))));
    }
    replayingCount += batch == null ? 0 : batch.packets.size();
    if (!isLoading && loadedBatches.size() < MAX_LOADED_SEGMENTS) {
      long nowNanos = owner.getNowNanos();
      segments.stream()
          .filter(segment -> !segment.isReplaying && nowNanos - segment.nextReplayNanos >= 0)
          .findFirst()
          .ifPresent(segment -> loadSegment(segment, loadListener));
    }
    return batch;
  }

  /** Thread-safe. */
  long getByteCount() {
    return byteCount;
  }

  /** Returns the age of the oldest segment, or 0. Thread-safe. */
  long getAgeNanos() {
    SpoolFile file = oldestFile;
    return file == null ? 0 : owner.getNowNanos() - file.spooledAtNanos;
  }

  boolean isEmpty() {
    return oldestFile == null;
  }

  void recoverFile(SpoolFile file) {
    SpoolSegment segment = addSegment(file, 0);
    segment.hasFile = true;
    log.byteCount += file.byteCount;
    byteCount = getByteCount() + file.byteCount;
  }

  CompletableFuture<Boolean> appendPackets(List<KeyedPacket> packets) {
    long previousLogBytes = log.byteCount;
    Set<SpoolSegment> changedSegments = new LinkedHashSet<>();
    for (KeyedPacket packet : packets) {
      SpoolSegment segment = log.findSegment(packet.key());
      if (segment != null && segment.file.partition.equals(partition)) {
        segment.repeatedPackets.put(packet.key(), packet);
      } else {
        if (openSegment == null || openSegment.byteCount >= MAX_SEGMENT_BYTES) {
          openSegment = addSegment(fileFactory.get(), COLLECTION_NANOS);
        }
        segment = openSegment;
        log.addPacket(segment, packet);
      }
      changedSegments.add(segment);
    }
    byteCount = getByteCount() + log.byteCount - previousLogBytes;
    return changedSegments.stream()
        .map(log::requestWrite)
        .reduce((first, second) -> first.thenCombine(second, Boolean::logicalAnd))
        .orElseGet(() -> CompletableFuture.completedFuture(true));
  }

  private SpoolSegment addSegment(SpoolFile file, long replayDelayNanos) {
    SpoolSegment segment = new SpoolSegment(file, owner.getNowNanos() + replayDelayNanos);
    segments.add(segment);
    oldestFile = selectOlder(oldestFile, file);
    return segment;
  }

  private static SpoolFile selectOlder(@Nullable SpoolFile first, SpoolFile second) {
    return first != null && first.spooledAtNanos - second.spooledAtNanos <= 0 ? first : second;
  }

  private void loadSegment(SpoolSegment segment, Runnable loadListener) {
    openSegment = segment.equals(openSegment) ? null : openSegment;
    segment.isReplaying = true;
    isLoading = true;
    log.readSegment(
        segment,
        result -> {
          isLoading = false;
          segment.hasRetainedPackets = !result.isComplete();
          segment.unfinishedCount = result.packets().size();
          if (result.packets().isEmpty()) {
            finishSegment(segment);
          } else {
            loadedBatches.add(new Batch(segment, result.packets()));
          }
          loadListener.run();
        });
  }

  private void finishSegment(SpoolSegment segment) {
    segment.isReplaying = false;
    if (segment.hasRetainedPackets) {
      long delayNanos =
          Math.min(MAX_RETRY_DELAY_NANOS, ++segment.failedReplayCount * RETRY_DELAY_NANOS);
      segment.nextReplayNanos = owner.getNowNanos() + delayNanos;
      // One failure is usual when a shard fails. Segments that keep failing must not starve others.
      if (segment.failedReplayCount > 1) {
        segments.remove(segment);
        segments.add(segment);
      }
      return;
    }
    segments.remove(segment);
    byteCount = getByteCount() - segment.byteCount;
    oldestFile =
        segments.stream().map(other -> other.file).reduce(SpoolPartition::selectOlder).orElse(null);
    log.deleteSegment(segment);
  }
}
