package org.offpay.gateway.spool;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.offpay.protocol.encoding.MalformedMessageException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one partition: group commit of appends, and a replay loop over the oldest files. */
final class PartitionSpool {
  private static final Logger logger = LoggerFactory.getLogger(PartitionSpool.class);
  private static final long GROUP_COMMIT_MILLIS = 25;
  private static final long WRITE_TIMEOUT_MILLIS = 5_000;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final long IO_ERROR_DELAY_MILLIS = 5_000;
  private static final long MAX_UNWRITTEN_BYTES = 16 << 20;
  private static final long REPLAY_WINDOW_BYTES = 512 << 10;

  private final Partition partition;
  private final Spool.Environment environment;

  // Guarded by this.
  private final Deque<SpoolFile> files = new ArrayDeque<>();
  private List<byte[]> groupPackets = new ArrayList<>();
  private CompletableFuture<Boolean> groupResult = new CompletableFuture<>();
  private long unwrittenBytes;
  private long writtenBytes;
  private boolean isReplaying;

  PartitionSpool(Partition partition, Spool.Environment environment) {
    this.partition = partition;
    this.environment = environment;
  }

  synchronized CompletableFuture<Boolean> appendPackets(List<byte[]> packets) {
    long byteCount = countBytes(packets);
    if (getByteCount() + byteCount > environment.maxPartitionBytes()
        || unwrittenBytes + byteCount > MAX_UNWRITTEN_BYTES) {
      return CompletableFuture.completedFuture(false);
    }
    if (groupPackets.isEmpty()) {
      groupResult =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(false, WRITE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      scheduleTask(this::commitGroup, GROUP_COMMIT_MILLIS);
    }
    groupPackets.addAll(packets);
    unwrittenBytes += byteCount;
    return groupResult;
  }

  synchronized void addFile(SpoolFile file) {
    files.addLast(file);
    writtenBytes += file.byteCount();
    if (!isReplaying) {
      isReplaying = true;
      scheduleTask(this::replayWindow, 0);
    }
  }

  synchronized long getByteCount() {
    return writtenBytes + unwrittenBytes;
  }

  synchronized long getAgeMillis() {
    return files.isEmpty() ? 0 : System.currentTimeMillis() - files.getFirst().spooledAtMillis();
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
      writeFiles(packets, System.currentTimeMillis()).forEach(this::addFile);
      isDurable = true;
    } catch (IOException e) {
      reportError("Cannot write to", e);
    }
    synchronized (this) {
      unwrittenBytes -= countBytes(packets);
    }
    result.complete(isDurable);
  }

  private void replayWindow() {
    List<SpoolFile> window = selectWindow();
    if (window.isEmpty()) {
      return;
    }
    try {
      List<byte[]> packets = readWindow(window);
      environment
          .replayer()
          .thenCompose(replayer -> replayer.replayPackets(partition, packets))
          .exceptionally(error -> packets)
          .thenAcceptAsync(
              remaining -> finishWindow(window, packets.size(), remaining), environment.ioThread());
    } catch (IOException e) {
      reportError("Cannot read", e);
      scheduleTask(this::replayWindow, IO_ERROR_DELAY_MILLIS);
    }
  }

  private synchronized List<SpoolFile> selectWindow() {
    List<SpoolFile> window = new ArrayList<>();
    long byteCount = 0;
    for (SpoolFile file : files) {
      byteCount += file.byteCount();
      if (byteCount > REPLAY_WINDOW_BYTES && !window.isEmpty()) {
        break;
      }
      window.add(file);
    }
    isReplaying = !window.isEmpty();
    return window;
  }

  private List<byte[]> readWindow(List<SpoolFile> window) throws IOException {
    List<byte[]> packets = new ArrayList<>();
    for (SpoolFile file : window) {
      try {
        packets.addAll(file.readPackets());
      } catch (NoSuchFileException e) {
        reportError("A file is missing from", e);
      } catch (MalformedMessageException e) {
        reportError("Renaming a file to *.unreadable in", e);
        Files.move(file.path(), Path.of(file.path() + ".unreadable"));
      }
    }
    return packets;
  }

  /** Rewriting an undecided window merges its files, which bounds their count in a long outage. */
  private void finishWindow(List<SpoolFile> window, int packetCount, List<byte[]> remaining) {
    try {
      if (remaining.isEmpty() || remaining.size() < packetCount || window.size() > 1) {
        replaceWindow(window, writeFiles(remaining, window.get(0).spooledAtMillis()));
      }
      scheduleTask(this::replayWindow, remaining.isEmpty() ? 0 : RETRY_DELAY_MILLIS);
    } catch (IOException e) {
      reportError("Cannot compact", e);
      scheduleTask(this::replayWindow, IO_ERROR_DELAY_MILLIS);
    }
  }

  private void replaceWindow(List<SpoolFile> window, List<SpoolFile> replacements)
      throws IOException {
    synchronized (this) {
      window.forEach(unused -> writtenBytes -= files.removeFirst().byteCount());
      for (SpoolFile file : replacements) {
        files.addFirst(file);
        writtenBytes += file.byteCount();
      }
    }
    // Deletion needs no fsync: replaying a decided packet changes nothing.
    for (SpoolFile file : window) {
      Files.deleteIfExists(file.path());
    }
  }

  private List<SpoolFile> writeFiles(List<byte[]> packets, long spooledAtMillis)
      throws IOException {
    List<SpoolFile> written = new ArrayList<>();
    for (int start = 0; start < packets.size(); start += SpoolFile.MAX_PACKET_COUNT) {
      List<byte[]> part =
          packets.subList(start, Math.min(packets.size(), start + SpoolFile.MAX_PACKET_COUNT));
      written.add(
          SpoolFile.write(
              environment.directory(),
              partition,
              environment.nextSequence().getAndIncrement(),
              spooledAtMillis,
              part));
    }
    return written;
  }

  private void scheduleTask(Runnable task, long delayMillis) {
    environment.ioThread().schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }

  private void reportError(String description, Exception error) {
    environment.errorCounter().increment();
    logger.error("{} spool partition {}: {}", description, partition, error.toString());
  }

  private static long countBytes(List<byte[]> packets) {
    return packets.stream().mapToLong(packet -> (long) Short.BYTES + packet.length).sum();
  }
}
