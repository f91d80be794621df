package org.offpay.consensus.health;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.function.IOConsumer;
import org.offpay.consensus.format.Disk;
import org.offpay.io.FileAppender.CachePolicy;

/**
 * Times the syncs of one replica, each with the writes before it: with direct I/O, a slow disk
 * delays the write. Thread-safe.
 */
public final class SyncTimer implements Disk {
  private final Disk disk;
  private final Deque<Long> runningStartNanos = new ArrayDeque<>();
  private long latestNanos;
  private long previousNanos;

  public SyncTimer(Disk disk) {
    this.disk = disk;
  }

  @Override
  public CachePolicy getCachePolicy() {
    return disk.getCachePolicy();
  }

  @Override
  public void syncData(FileChannel channel) throws IOException {
    runDurableWrite(untimedDisk -> untimedDisk.syncData(channel));
  }

  @Override
  public void runDurableWrite(IOConsumer<Disk> write) throws IOException {
    long startNanos = startSync();
    try {
      write.accept(disk);
    } finally {
      finishSync(startNanos);
    }
  }

  /** Returns the duration of the latest sync, or the age of a running one if that is longer. */
  synchronized long getLatestMillis() {
    return includeRunningSync(latestNanos);
  }

  /** Like {@link #getLatestMillis}, but ignores a single slow sync once it has finished. */
  synchronized long getSustainedMillis() {
    return includeRunningSync(Math.min(latestNanos, previousNanos));
  }

  private long includeRunningSync(long finishedNanos) {
    long runningNanos =
        runningStartNanos.isEmpty() ? 0 : System.nanoTime() - runningStartNanos.getFirst();
    return TimeUnit.NANOSECONDS.toMillis(Math.max(finishedNanos, runningNanos));
  }

  private synchronized long startSync() {
    runningStartNanos.addLast(System.nanoTime());
    return runningStartNanos.getLast();
  }

  private synchronized void finishSync(long startNanos) {
    runningStartNanos.removeFirstOccurrence(startNanos);
    previousNanos = latestNanos;
    latestNanos = System.nanoTime() - startNanos;
  }
}
