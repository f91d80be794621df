package org.offpay.gateway.spool;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.gateway.budget.ByteBudget;
import org.offpay.gateway.budget.WorkClass;
import org.offpay.protocol.PacketDigest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One partition of a spool. It commits appends in groups, and replays its oldest files while what
 * they wait for is available. All I/O runs on the spool's thread, outside the lock.
 */
final class PartitionSpool {
  private static final Logger logger = LoggerFactory.getLogger(PartitionSpool.class);

  /** Enough packets to use a shard's whole credit, even with a long round trip. */
  static final int MAX_REPLAYING_FILES = 8;

  static final int MAX_FILE_PACKETS = 1_024;
  private static final long GROUP_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long IO_ERROR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long WRITE_TIMEOUT_SECONDS = 5;
  private static final long MAX_UNWRITTEN_BYTES = 16 << 20;
  private static final int MAX_REMEMBERED_DIGESTS = 1 << 16;

  private record Append(List<byte[]> packets, long receivedAtNanos) {}

  private final Partition partition;
  private final Spool spool;

  // Guarded by this.
  private final List<SpoolFile> files = new ArrayList<>();
  private List<Append> group = new ArrayList<>();
  private CompletableFuture<Boolean> groupResult = new CompletableFuture<>();
  private long unwrittenBytes;

  // Confined to the spool's thread.
  private final Map<SpoolFile, ByteBudget.Lease> replayingFiles = new HashMap<>();

  /** When recently written packets were received, so that later copies take no space. */
  private final Map<PacketDigest, Long> writtenDigests = new HashMap<>();

  private @Nullable SpoolFile openFile;
  private int openPacketCount;
  private boolean isPollScheduled;

  PartitionSpool(Partition partition, Spool spool) {
    this.partition = partition;
    this.spool = spool;
  }

  synchronized CompletableFuture<Boolean> appendPackets(
      List<byte[]> packets, long receivedAtNanos, long maxBytes) {
    long byteCount = SpoolCodec.countBytes(packets);
    if (!ByteBudget.hasRoom(byteCount, getByteCount(), maxBytes)
        || unwrittenBytes + byteCount > MAX_UNWRITTEN_BYTES) {
      return CompletableFuture.completedFuture(false);
    }
    if (group.isEmpty()) {
      groupResult =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(false, WRITE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      spool.scheduler.scheduleTask(this::commitGroup, GROUP_COMMIT_NANOS);
    }
    group.add(new Append(packets, receivedAtNanos));
    unwrittenBytes += byteCount;
    return groupResult;
  }

  synchronized void addFile(SpoolFile file) {
    files.add(file);
  }

  synchronized List<SpoolFile> listFiles() {
    return List.copyOf(files);
  }

  synchronized long getByteCount() {
    return unwrittenBytes + files.stream().mapToLong(file -> file.byteCount).sum();
  }

  private void commitGroup() {
    List<Append> appends;
    CompletableFuture<Boolean> result;
    synchronized (this) {
      appends = group;
      result = groupResult;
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
      unwrittenBytes -=
          appends.stream().mapToLong(append -> SpoolCodec.countBytes(append.packets())).sum();
    }
    result.complete(isDurable);
    startReplays();
  }

  private void writeAppends(List<Append> appends) throws IOException {
    if (writtenDigests.size() > MAX_REMEMBERED_DIGESTS) {
      writtenDigests.clear();
    }
    List<byte[]> packets = new ArrayList<>();
    long oldestNanos = appends.get(0).receivedAtNanos();
    for (Append append : appends) {
      oldestNanos += Math.min(0, append.receivedAtNanos() - oldestNanos);
      for (byte[] packet : append.packets()) {
        PacketDigest digest = PacketDigest.compute(packet);
        Long writtenNanos = writtenDigests.get(digest);
        if (writtenNanos == null || writtenNanos - append.receivedAtNanos() > 0) {
          writtenDigests.put(digest, append.receivedAtNanos());
          packets.add(packet);
        }
      }
    }
    for (int start = 0; start < packets.size(); ) {
      if (openFile == null || openPacketCount == MAX_FILE_PACKETS) {
        openFile =
            spool.createFile(
                partition, spool.scheduler.getWallClockTime().toEpochMilli(), oldestNanos);
        openPacketCount = 0;
      }
      SpoolFile file = openFile;
      int count = Math.min(packets.size() - start, MAX_FILE_PACKETS - openPacketCount);
      if (file.receivedAtNanos - oldestNanos > 0) {
        file.receivedAtNanos = oldestNanos;
      }
      file.appendPackets(packets.subList(start, start + count));
      if (openPacketCount == 0) {
        addFile(file);
      }
      openPacketCount += count;
      start += count;
    }
  }

  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      spool.scheduler.scheduleTask(
          () -> {
            isPollScheduled = false;
            startReplays();
          },
          RETRY_DELAY_NANOS);
    }
  }

  void startReplays() {
    for (SpoolFile file : listFiles()) {
      if (replayingFiles.size() == MAX_REPLAYING_FILES || replayingFiles.containsKey(file)) {
        continue;
      }
      ByteBudget.Lease lease =
          spool.availability.test(partition)
              ? spool.budget.tryReserve(WorkClass.REPLAY, file.byteCount)
              : null;
      if (lease == null) {
        schedulePoll();
        return;
      }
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
        reportError(
            file + " is damaged; replaying the " + content.packets().size() + " readable packets");
      }
      spool
          .replayer
          .replayPackets(partition, content.packets(), file.receivedAtNanos)
          .exceptionally(error -> content.packets())
          .thenAcceptAsync(remaining -> finishReplay(file, content, remaining), spool.scheduler);
    } catch (IOException e) {
      reportError("a read failed: " + e);
      releaseFile(file, IO_ERROR_DELAY_NANOS);
    }
  }

  private void finishReplay(SpoolFile file, SpoolCodec.Content content, List<byte[]> remaining) {
    if (!remaining.isEmpty()
        && remaining.size() == content.packets().size()
        && !content.isDamaged()) {
      releaseFile(file, RETRY_DELAY_NANOS);
      return;
    }
    try {
      if (!remaining.isEmpty()) {
        SpoolFile rest = spool.createFile(partition, file.spooledAtMillis, file.receivedAtNanos);
        rest.ageOriginNanos = file.ageOriginNanos;
        rest.appendPackets(remaining);
        synchronized (this) {
          files.add(files.indexOf(file), rest);
        }
      }
      file.delete();
      writtenDigests.clear();
      synchronized (this) {
        files.remove(file);
      }
      releaseFile(file, 0);
    } catch (IOException e) {
      reportError("replacing a replayed file failed: " + e);
      releaseFile(file, IO_ERROR_DELAY_NANOS);
    }
  }

  private void releaseFile(SpoolFile file, long delayNanos) {
    requireNonNull(replayingFiles.get(file)).release();
    spool.scheduler.scheduleTask(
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
