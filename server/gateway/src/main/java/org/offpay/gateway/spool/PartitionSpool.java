package org.offpay.gateway.spool;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.protocol.PacketDigest;
import org.offpay.transport.Scheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One partition of a spool. It commits appends in groups, and replays its oldest files while what
 * they wait for is available. All I/O runs on its scheduler, outside the lock.
 */
final class PartitionSpool {
  private static final Logger logger = LoggerFactory.getLogger(PartitionSpool.class);

  /** Enough packets to use a shard's whole credit, even with a long round trip. */
  static final int MAX_REPLAYING_FILES = 8;

  /** Refused packets use only spare capacity, which is checked before each file. */
  private static final int MAX_REPLAYING_REFUSED_FILES = 1;

  static final int MAX_FILE_PACKETS = 1_024;

  /** A file takes no further record at this size. Release 0.6.0 wrote files of up to 64 MiB. */
  static final int MAX_FILE_BYTES = 512 << 10;

  private static final long GROUP_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long DELETION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long WRITE_TIMEOUT_SECONDS = 5;
  private static final int MAX_REMEMBERED_DIGESTS = 1 << 16;

  private final Partition partition;
  private final Spool spool;
  private final Scheduler scheduler;

  // Guarded by this.
  private final List<SpoolFile> files = new ArrayList<>();
  private List<List<byte[]>> group = new ArrayList<>();
  private CompletableFuture<Boolean> groupResult = new CompletableFuture<>();
  private @Nullable CompletableFuture<Boolean> runningCommit;
  private long unwrittenBytes;
  private long fileBytes;

  // Confined to the scheduler.
  private final Map<SpoolFile, ByteBudget.Lease> replayingFiles = new HashMap<>();

  /** The files of recently written packets, so that later copies take no space. */
  private final Map<PacketDigest, SpoolFile> writtenDigests = new HashMap<>();

  private @Nullable SpoolFile openFile;
  private int openPacketCount;
  private boolean isPollScheduled;

  PartitionSpool(Partition partition, Spool spool) {
    this.partition = partition;
    this.spool = spool;
    scheduler = spool.getScheduler(partition);
  }

  /** The caller accounts for the memory of {@code packets} until the result. */
  synchronized CompletableFuture<Boolean> appendPackets(List<byte[]> packets) {
    // Nobody accounts for a group that has timed out, so none may queue behind it.
    if ((runningCommit != null && runningCommit.isDone())
        || (!group.isEmpty() && groupResult.isDone())) {
      return CompletableFuture.completedFuture(false);
    }
    if (group.isEmpty()) {
      groupResult =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(false, WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      scheduler.scheduleTask(this::commitGroup, GROUP_COMMIT_NANOS);
    }
    group.add(packets);
    unwrittenBytes += SpoolCodec.countBytes(packets);
    return groupResult;
  }

  synchronized void addFile(SpoolFile file) {
    files.add(file);
    fileBytes += file.byteCount;
  }

  synchronized List<SpoolFile> listFiles() {
    return List.copyOf(files);
  }

  synchronized long getByteCount() {
    return unwrittenBytes + fileBytes;
  }

  synchronized long getBacklogBytes() {
    return unwrittenBytes
        + files.stream()
            .filter(file -> file.failedReplayCount == 0)
            .mapToLong(file -> file.byteCount)
            .sum();
  }

  private synchronized void updateFileBytes() {
    fileBytes = files.stream().mapToLong(file -> file.byteCount).sum();
  }

  private void commitGroup() {
    List<List<byte[]>> appends;
    CompletableFuture<Boolean> result;
    synchronized (this) {
      appends = group;
      result = groupResult;
      runningCommit = result;
      group = new ArrayList<>();
    }
    boolean isDurable = false;
    try {
      writeAppends(appends);
      isDurable = true;
    } catch (IOException e) {
      openFile = null;
      writtenDigests.clear();
      reportError("a write failed: " + e);
    }
    synchronized (this) {
      runningCommit = null;
      updateFileBytes();
      unwrittenBytes -= appends.stream().mapToLong(SpoolCodec::countBytes).sum();
    }
    result.complete(isDurable);
    startReplays();
  }

  private void writeAppends(List<List<byte[]>> appends) throws IOException {
    if (writtenDigests.size() > MAX_REMEMBERED_DIGESTS) {
      writtenDigests.clear();
    }
    Map<PacketDigest, byte[]> packetsByDigest = new LinkedHashMap<>();
    Map<SpoolFile, Boolean> isIntactByFile = new HashMap<>();
    for (List<byte[]> append : appends) {
      for (byte[] packet : append) {
        PacketDigest digest = PacketDigest.compute(packet);
        SpoolFile written = writtenDigests.get(digest);
        if (written == null || !isIntactByFile.computeIfAbsent(written, this::isIntact)) {
          packetsByDigest.put(digest, packet);
        }
      }
    }
    List<PacketDigest> digests = List.copyOf(packetsByDigest.keySet());
    List<byte[]> packets = List.copyOf(packetsByDigest.values());
    for (int start = 0; start < packets.size(); ) {
      if (openFile == null
          || openPacketCount == MAX_FILE_PACKETS
          || openFile.byteCount >= MAX_FILE_BYTES) {
        openFile =
            spool.createFile(
                partition, scheduler.getWallClockTime().toEpochMilli(), scheduler.getNowNanos());
        openPacketCount = 0;
      }
      SpoolFile file = openFile;
      int maxCount = Math.min(packets.size() - start, MAX_FILE_PACKETS - openPacketCount);
      int count = 0;
      for (long size = file.byteCount; count < maxCount && size < MAX_FILE_BYTES; count++) {
        size += SpoolCodec.RECORD_HEADER_BYTES + packets.get(start + count).length;
      }

      file.appendPackets(packets.subList(start, start + count));
      digests.subList(start, start + count).forEach(digest -> writtenDigests.put(digest, file));
      if (openPacketCount == 0) {
        addFile(file);
      }
      openPacketCount += count;
      start += count;
    }
  }

  /** An overloaded gateway has no time to read refused packets again, and promises them nothing. */
  private boolean isIntact(SpoolFile file) {
    return partition.equals(Partition.REFUSED) || file.verifyChecksum();
  }

  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      scheduler.scheduleTask(
          () -> {
            isPollScheduled = false;
            startReplays();
          },
          RETRY_DELAY_NANOS);
    }
  }

  void startReplays() {
    int maxFileCount =
        partition.equals(Partition.REFUSED) ? MAX_REPLAYING_REFUSED_FILES : MAX_REPLAYING_FILES;
    if (replayingFiles.size() == maxFileCount) {
      return;
    }
    if (getByteCount() > 0 && !spool.availability.test(partition)) {
      schedulePoll();
      return;
    }
    // One failure is usual when a shard fails. Files that keep failing must not starve the others.
    List<SpoolFile> candidates = new ArrayList<>(listFiles());
    candidates.sort(Comparator.comparingInt(file -> Math.max(1, file.failedReplayCount)));
    for (SpoolFile file : candidates) {
      if (replayingFiles.size() == maxFileCount || replayingFiles.containsKey(file)) {
        continue;
      }
      if (file.failedReplayCount > 0 && scheduler.getNowNanos() - file.nextReplayNanos < 0) {
        schedulePoll();
        continue;
      }
      ByteBudget.Lease lease =
          spool.budget.tryReserve(WorkClass.REPLAY, Math.min(file.byteCount, MAX_FILE_BYTES));
      if (lease == null) {
        schedulePoll();
        return;
      }
      // A larger file may exceed the share, and then no other starts until it has finished.
      lease.forceResize(file.byteCount);
      replayingFiles.put(file, lease);
      replayFile(file);
    }
  }

  private void replayFile(SpoolFile file) {
    if (file == openFile) {
      openFile = null;
    }
    try {
      SpoolCodec.Content content = file.readContent();
      if (content.isDamaged()) {
        writtenDigests.clear();
        reportError(
            file + " is damaged; replaying the " + content.packets().size() + " readable packets");
      }
      spool
          .replayer
          .replayPackets(partition, content.packets())
          .exceptionally(error -> content.packets())
          .thenAcceptAsync(remaining -> finishReplay(file, content, remaining), scheduler);
    } catch (IOException e) {
      writtenDigests.clear();
      reportError("reading " + file + " failed: " + e);

      retryFile(file);
    }
  }

  private void finishReplay(SpoolFile file, SpoolCodec.Content content, List<byte[]> remaining) {

    boolean isUnchanged =
        !remaining.isEmpty()
            && remaining.size() == content.packets().size()
            && !content.isDamaged();
    if (isUnchanged || (content.isDamaged() && file.hasUnreadBytes())) {
      retryFile(file);
      return;
    }
    if (!remaining.isEmpty()) {
      SpoolFile rest = spool.createFile(partition, file.spooledAtMillis, file.spooledAtNanos);
      try {
        rest.appendPackets(remaining);
      } catch (IOException e) {
        reportError("replacing a replayed file failed: " + e);
        retryFile(file);
        return;
      }
      synchronized (this) {
        files.add(files.indexOf(file), rest);
      }
    }
    deleteFile(file);
    writtenDigests.clear();
    synchronized (this) {
      files.remove(file);
      updateFileBytes();
    }
    releaseFile(file, 0);
  }

  /** A file that cannot be deleted yet has no undecided packet, and only takes space. */
  private void deleteFile(SpoolFile file) {
    try {
      file.delete();
    } catch (IOException e) {
      reportError("deleting a replayed file failed: " + e);
      scheduler.scheduleTask(() -> deleteFile(file), DELETION_DELAY_NANOS);
    }
  }

  private void retryFile(SpoolFile file) {
    int failedCount = file.failedReplayCount + 1;
    file.failedReplayCount = failedCount;
    file.nextReplayNanos =
        scheduler.getNowNanos() + Math.min(MAX_RETRY_DELAY_NANOS, failedCount * RETRY_DELAY_NANOS);
    releaseFile(file, RETRY_DELAY_NANOS);
  }

  private void releaseFile(SpoolFile file, long delayNanos) {
    requireNonNull(replayingFiles.get(file)).release();
    scheduler.scheduleTask(
        () -> {
          replayingFiles.remove(file);
          startReplays();
        },
        delayNanos);
  }

  private void reportError(String description) {
    spool.errorCounter.increment();
    logger.error("Spool partition {}: {}", partition, description);
  }
}
