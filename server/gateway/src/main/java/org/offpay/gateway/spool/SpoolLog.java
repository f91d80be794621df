package org.offpay.gateway.spool;

import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.transport.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The disk I/O of the journal or of the overflow log, with group commit. Its state is confined to
 * {@code owner}; {@code disk} touches only files. A packet stays in memory until it is written.
 */
final class SpoolLog {
  private static final Logger logger = LoggerFactory.getLogger(SpoolLog.class);

  private static final long WRITE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long DELETION_RETRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Appends do not wait for a disk on which one write has taken this long. */
  private static final long MAX_WRITE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Beyond this, which takes about 25 MB, a repetition gets another record. */
  private static final int MAX_INDEXED_KEYS = 1 << 18;

  /** {@code isComplete} is false if a later read may get more packets. */
  record ReadResult(List<KeyedPacket> packets, boolean isComplete) {}

  private record Write(
      SpoolSegment segment,
      List<KeyedPacket> packets,
      List<KeyedPacket> repeatedPackets,
      CompletableFuture<Boolean> result) {}

  /** The records of all its segments, written or not. */
  long byteCount;

  private final Scheduler owner;
  private final Scheduler disk;
  private final long groupNanos;
  private final Counter errorCounter;
  private final Map<PacketKey, SpoolSegment> segmentsByKey = new HashMap<>();
  private final Set<SpoolSegment> dirtySegments = new LinkedHashSet<>();
  private long unwrittenBytes;
  private boolean isCommitting;
  private long commitStartNanos;

  SpoolLog(Scheduler owner, Scheduler disk, long groupMillis, Counter errorCounter) {
    this.owner = owner;
    this.disk = disk;
    this.errorCounter = errorCounter;
    groupNanos = TimeUnit.MILLISECONDS.toNanos(groupMillis);
  }

  long getUnwrittenBytes() {
    return unwrittenBytes;
  }

  /** Returns the segment that holds the packet and whose replay has not started, if it is known. */
  @Nullable SpoolSegment findSegment(PacketKey key) {
    return segmentsByKey.get(key);
  }

  void addPacket(SpoolSegment segment, KeyedPacket packet) {
    segment.unwrittenPackets.add(packet);
    segment.byteCount += packet.getRecordBytes();
    byteCount += packet.getRecordBytes();
    unwrittenBytes += packet.getRecordBytes();
    if (!segment.file.partition.isOverflow() && segmentsByKey.size() < MAX_INDEXED_KEYS) {
      segmentsByKey.put(packet.key(), segment);
      segment.indexedKeys.add(packet.key());
    }
  }

  /** Completes with whether everything that has been added to {@code segment} is durable. */
  CompletableFuture<Boolean> requestWrite(SpoolSegment segment) {
    dirtySegments.add(segment);
    if (!isCommitting) {
      scheduleCommit(groupNanos);
    }
    return owner.getNowNanos() - commitStartNanos > MAX_WRITE_NANOS
        ? CompletableFuture.completedFuture(false)
        : segment.nextWrite;
  }

  /** Gives {@code handler} the packets in the file and in memory, in a later task. */
  void readSegment(SpoolSegment segment, Consumer<ReadResult> handler) {
    segment.indexedKeys.forEach(key -> segmentsByKey.remove(key, segment));
    segment.indexedKeys.clear();
    List<KeyedPacket> packets = segment.listPacketsInMemory();
    if (!segment.hasFile) {
      owner.execute(() -> handler.accept(new ReadResult(packets, true)));
      return;
    }
    disk.execute(
        () -> {
          boolean isComplete = readFile(segment.file, packets);
          owner.execute(() -> handler.accept(new ReadResult(packets, isComplete)));
        });
  }

  void deleteSegment(SpoolSegment segment) {
    segment.isDeleted = true;
    byteCount -= segment.byteCount;
    removeUnwritten(segment, segment.unwrittenPackets.size());
    dirtySegments.remove(segment);
    disk.execute(() -> deleteFile(segment.file));
    segment.nextWrite.complete(false);
  }

  private void scheduleCommit(long delayNanos) {
    isCommitting = true;
    commitStartNanos = owner.getNowNanos() + delayNanos;
    owner.scheduleTask(this::startCommit, delayNanos);
  }

  private void startCommit() {
    List<Write> writes = new ArrayList<>();
    for (SpoolSegment segment : dirtySegments) {
      writes.add(
          new Write(
              segment,
              List.copyOf(segment.unwrittenPackets),
              List.copyOf(segment.repeatedPackets.values()),
              segment.nextWrite));
      segment.nextWrite = new CompletableFuture<>();
    }
    dirtySegments.clear();
    disk.execute(
        () -> {
          int writtenCount = writeFiles(writes);
          owner.execute(() -> finishCommit(writes, writtenCount));
        });
  }

  private void finishCommit(List<Write> writes, int writtenCount) {
    for (Write write : writes.subList(0, writtenCount)) {
      SpoolSegment segment = write.segment();
      if (!segment.isDeleted) {
        segment.hasFile = true;
        removeUnwritten(segment, write.packets().size());
        write.repeatedPackets().forEach(packet -> segment.repeatedPackets.remove(packet.key()));
      }
    }
    // The failed segment goes last, so that one bad file does not block the others.
    for (int index = writes.size() - 1; index >= writtenCount; index--) {
      dirtySegments.remove(writes.get(index).segment());
      dirtySegments.add(writes.get(index).segment());
    }
    dirtySegments.removeIf(segment -> segment.isDeleted);
    isCommitting = false;
    if (!dirtySegments.isEmpty()) {
      scheduleCommit(writtenCount < writes.size() ? WRITE_RETRY_NANOS : groupNanos);
    }
    for (int index = 0; index < writes.size(); index++) {
      writes.get(index).result().complete(index < writtenCount);
    }
  }

  private void removeUnwritten(SpoolSegment segment, int packetCount) {
    List<KeyedPacket> packets = segment.unwrittenPackets.subList(0, packetCount);
    packets.forEach(packet -> unwrittenBytes -= packet.getRecordBytes());
    packets.clear();
  }

  // The following methods run on the disk's thread.

  /** Returns the number of writes before the first failure. */
  private int writeFiles(List<Write> writes) {
    for (int index = 0; index < writes.size(); index++) {
      Write write = writes.get(index);
      try {
        write.segment().file.appendPackets(write.packets());
        write.segment().file.restorePackets(write.repeatedPackets());
      } catch (IOException e) {
        reportError("Writing " + write.segment().file + " failed: " + e);
        return index;
      }
    }
    return writes.size();
  }

  private boolean readFile(SpoolFile file, List<KeyedPacket> packets) {
    try {
      SpoolCodec.Content content = file.readContent();
      if (content.isDamaged() && (!file.isDamageReported || file.hasUnreadBytes())) {
        file.isDamageReported = true;
        reportError(
            file + " is damaged; replaying the " + content.packets().size() + " readable packets");
      }
      packets.addAll(0, KeyedPacket.computeKeys(content.packets()));
      return !content.isDamaged() || !file.hasUnreadBytes();
    } catch (IOException e) {
      reportError("Reading " + file + " failed: " + e);
      return false;
    }
  }

  /** A file that cannot be deleted yet has no undecided packet, and only takes space. */
  private void deleteFile(SpoolFile file) {
    try {
      file.delete();
    } catch (IOException e) {
      reportError("Deleting " + file + " failed: " + e);
      disk.scheduleTask(() -> deleteFile(file), DELETION_RETRY_NANOS);
    }
  }

  private void reportError(String description) {
    errorCounter.increment();
    logger.error("Spool: {}", description);
  }
}
