package org.offpay.gateway.spool;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Replays the files of one partition in windows, oldest first. While its packets stay undecided, a
 * single window probes the shard. Otherwise the windows overlap, so that a long round trip does not
 * limit the rate. Runs on the spool's I/O thread. See journal/overload.md.
 */
final class PartitionReplay {
  static final long WINDOW_BYTES = 512 << 10;
  static final int MAX_ACTIVE_WINDOWS = 8;

  /** Windows start often enough to replay a full partition in this time. */
  private static final long FULL_REPLAY_MILLIS = 20_000;

  private static final long RETRY_DELAY_MILLIS = 100;
  private static final long IO_ERROR_DELAY_MILLIS = 5_000;

  private final Partition partition;
  private final PartitionFiles files;
  private final Spool.Environment environment;
  private final long windowIntervalMillis;
  private final Set<SpoolFile> activeFiles = new HashSet<>();
  private int activeWindowCount;
  private long startedWindowCount;
  private boolean isWindowDue;
  private boolean isProbing = true;

  PartitionReplay(Partition partition, PartitionFiles files, Spool.Environment environment) {
    this.partition = partition;
    this.files = files;
    this.environment = environment;
    windowIntervalMillis =
        FULL_REPLAY_MILLIS / Math.max(1, environment.maxPartitionBytes() / WINDOW_BYTES);
  }

  /** Reports that there are new files. Thread-safe. */
  void requestReplay() {
    environment.scheduleTask(this::startWindowIfDue, 0);
  }

  private void startWindowIfDue() {
    boolean canOverlap = isWindowDue && !isProbing && activeWindowCount < MAX_ACTIVE_WINDOWS;
    if (activeWindowCount == 0 || canOverlap) {
      List<SpoolFile> window = files.selectOldest(WINDOW_BYTES, activeFiles);
      if (!window.isEmpty()) {
        activeFiles.addAll(window);
        activeWindowCount++;
        scheduleNextWindow();
        replayWindow(window);
      }
    }
  }

  private void scheduleNextWindow() {
    long windowNumber = ++startedWindowCount;
    isWindowDue = false;
    environment.scheduleTask(
        () -> {
          if (windowNumber == startedWindowCount) {
            isWindowDue = true;
            startWindowIfDue();
          }
        },
        windowIntervalMillis);
  }

  private void replayWindow(List<SpoolFile> window) {
    try {
      List<byte[]> packets = files.readPackets(window);
      environment
          .replayer()
          .thenCompose(replayer -> replayer.replayPackets(partition, packets))
          .exceptionally(error -> packets)
          .thenAcceptAsync(
              remaining -> finishWindow(window, packets.size(), remaining), environment.ioThread());
    } catch (IOException e) {
      files.reportError("Cannot read", e);
      retryWindow(window, IO_ERROR_DELAY_MILLIS);
    }
  }

  /** Rewriting an undecided window merges its files, which bounds their count in a long outage. */
  private void finishWindow(List<SpoolFile> window, int packetCount, List<byte[]> remaining) {
    try {
      if (remaining.isEmpty() || remaining.size() < packetCount || window.size() > 1) {
        files.writePackets(remaining, window.get(0).spooledAtMillis());
        files.deleteFiles(window);
      }
    } catch (IOException e) {
      files.reportError("Cannot compact", e);
      retryWindow(window, IO_ERROR_DELAY_MILLIS);
      return;
    }
    if (remaining.isEmpty()) {
      isProbing = false;
      releaseWindow(window);
    } else {
      retryWindow(window, RETRY_DELAY_MILLIS);
    }
  }

  private void retryWindow(List<SpoolFile> window, long delayMillis) {
    isProbing = true;
    environment.scheduleTask(() -> releaseWindow(window), delayMillis);
  }

  private void releaseWindow(List<SpoolFile> window) {
    window.forEach(activeFiles::remove);
    activeWindowCount--;
    startWindowIfDue();
  }
}
