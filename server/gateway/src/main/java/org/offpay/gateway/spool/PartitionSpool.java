package org.offpay.gateway.spool;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One partition of a spool. It commits appends in groups, and has them replayed. */
final class PartitionSpool {

  private static final long GROUP_COMMIT_MILLIS = 25;
  private static final long WRITE_TIMEOUT_MILLIS = 5_000;
  private static final long MAX_UNWRITTEN_BYTES = 16 << 20;

  private final Spool.Environment environment;
  private final PartitionFiles files;
  private final PartitionReplay replay;

  // Guarded by this.
  private List<byte[]> groupPackets = new ArrayList<>();
  private CompletableFuture<Boolean> groupResult = new CompletableFuture<>();
  private long unwrittenBytes;

  PartitionSpool(Partition partition, Spool.Environment environment) {
    this.environment = environment;
    files = new PartitionFiles(partition, environment);
    replay = new PartitionReplay(partition, files, environment);
  }

  synchronized CompletableFuture<Boolean> appendPackets(List<byte[]> packets, long maxBytes) {
    long byteCount = countBytes(packets);
    if (getByteCount() + byteCount > Math.min(maxBytes, environment.maxPartitionBytes())
        || unwrittenBytes + byteCount > MAX_UNWRITTEN_BYTES) {
      return CompletableFuture.completedFuture(false);
    }
    if (groupPackets.isEmpty()) {
      groupResult =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(false, WRITE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      environment.scheduleTask(this::commitGroup, GROUP_COMMIT_MILLIS);
    }
    groupPackets.addAll(packets);
    unwrittenBytes += byteCount;
    return groupResult;
  }

  /** Takes all files at once: a replay that began earlier would not start with the oldest. */
  void addRecoveredFiles(List<SpoolFile> recovered) {
    recovered.forEach(files::addFile);
    replay.requestReplay();
  }

  synchronized long getByteCount() {
    return files.getByteCount() + unwrittenBytes;
  }

  long getAgeMillis() {
    return files.getAgeMillis();
  }

  private void commitGroup() {
    List<byte[]> packets;
    CompletableFuture<Boolean> result;
    synchronized (this) {
      packets = groupPackets;
      result = groupResult;
      groupPackets = new ArrayList<>();
    }
    boolean isDurable = false;
    try {
      files.writePackets(packets, System.currentTimeMillis());
      isDurable = true;
    } catch (IOException e) {
      files.reportError("Cannot write to", e);
    }
    synchronized (this) {
      unwrittenBytes -= countBytes(packets);
    }
    result.complete(isDurable);
    replay.requestReplay();
  }

  private static long countBytes(List<byte[]> packets) {
    return packets.stream().mapToLong(packet -> (long) Short.BYTES + packet.length).sum();
  }
}
