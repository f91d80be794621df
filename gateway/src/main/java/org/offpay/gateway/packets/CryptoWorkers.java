package org.offpay.gateway.packets;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The threads for public-key cryptography, with one queue for each priority. The length and delay
 * of the queues define overload.
 *
 * <p>Waking a thread costs as much as several signatures, so a sleeping thread is woken only when
 * those that run have fallen behind. A general executor wakes one for each task.
 */
public final class CryptoWorkers implements AutoCloseable {
  /** Kinds of work, the most urgent first, with their approximate cost for one packet. */
  enum Stage {
    /** Work that is nearly done never waits behind work that has not started. */
    SIGN(12),
    /** Spooled packets were delivered before any that is uploaded now. */
    VERIFY_SPOOLED(110),
    VERIFY_UPLOADED(110);

    private final int packetCostMicros;

    Stage(int packetCostMicros) {
      this.packetCostMicros = packetCostMicros;
    }
  }

  private static final long WAKE_BACKLOG_MICROS_PER_THREAD = 4_000;
  private static final long MAX_BACKLOG_MICROS_PER_THREAD = 500_000;
  private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Batch(Runnable work, long costMicros, long queuedAtNanos) {}

  private final int threadCount;

  // Guarded by this.
  private final Map<Stage, Queue<Batch>> queues = new EnumMap<>(Stage.class);

  /** A stack, so that the thread with the warmest caches is woken first. */
  private final Deque<Semaphore> sleepingThreads = new ArrayDeque<>();

  private long backlogMicros;
  private volatile boolean isClosed;

  public CryptoWorkers(int threadCount) {
    this.threadCount = threadCount;
    ThreadFactory threads = new DefaultThreadFactory("crypto", true);
    for (int index = 0; index < threadCount; index++) {
      threads.newThread(this::runUntilClosed).start();
    }
  }

  int getThreadCount() {
    return threadCount;
  }

  /** The delay limit applies when other processes take some of the processors. */
  synchronized boolean isOverloaded() {
    Batch oldest = getQueue(Stage.VERIFY_UPLOADED).peek();
    return backlogMicros >= threadCount * MAX_BACKLOG_MICROS_PER_THREAD
        || (oldest != null && System.nanoTime() - oldest.queuedAtNanos() > MAX_QUEUE_DELAY_NANOS);
  }

  /** Returns the estimated time in which all threads would finish the queued work. */
  synchronized double getBacklogSeconds() {
    return backlogMicros / 1e6 / threadCount;
  }

  /** Queues {@code work}, which must neither block nor throw. The caller bounds what it admits. */
  void queueBatch(Stage stage, int packetCount, Runnable work) {
    Batch batch = new Batch(work, (long) packetCount * stage.packetCostMicros, System.nanoTime());
    Semaphore wakeSignal;
    synchronized (this) {
      getQueue(stage).add(batch);
      backlogMicros += batch.costMicros();
      int runningCount = threadCount - sleepingThreads.size();
      wakeSignal =
          backlogMicros >= runningCount * WAKE_BACKLOG_MICROS_PER_THREAD
              ? sleepingThreads.poll()
              : null;
    }
    if (wakeSignal != null) {
      wakeSignal.release();
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    sleepingThreads.forEach(Semaphore::release);
  }

  private void runUntilClosed() {
    Semaphore wakeSignal = new Semaphore(0);
    while (!isClosed) {
      Batch batch = takeBatch(wakeSignal);
      if (batch != null) {
        batch.work().run();
      } else if (!isClosed) {
        wakeSignal.acquireUninterruptibly();
      }
    }
  }

  /** Returns the most urgent batch, or registers the calling thread as sleeping. */
  private synchronized @Nullable Batch takeBatch(Semaphore wakeSignal) {
    for (Queue<Batch> queue : queues.values()) {
      Batch batch = queue.poll();
      if (batch != null) {
        backlogMicros -= batch.costMicros();
        return batch;
      }
    }
    sleepingThreads.push(wakeSignal);
    return null;
  }

  private Queue<Batch> getQueue(Stage stage) {
    return queues.computeIfAbsent(stage, unused -> new ArrayDeque<>());
  }
}
