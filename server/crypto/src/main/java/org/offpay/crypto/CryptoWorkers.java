package org.offpay.crypto;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;
import org.offpay.io.CriticalThreads;

/**
 * A first-in, first-out pool that runs as few threads as its backlog needs, because cryptography is
 * slower on a thread that has just been woken.
 */
public final class CryptoWorkers implements Workers, AutoCloseable {
  private static final long BACKLOG_MICROS_PER_RUNNING_THREAD = 5_000;

  private record Job(long estimatedMicros, long queuedAtNanos, Runnable work) {}

  private final int threadCount;

  // Guarded by this.
  private final Queue<Job> jobs = new ArrayDeque<>();

  /** A stack, so that the thread with the warmest caches is woken first. */
  private final Deque<Semaphore> sleepingThreads = new ArrayDeque<>();

  private long backlogMicros;
  private long busyNanos;
  private long busyUpdateNanos = System.nanoTime();
  private volatile boolean isClosed;

  public CryptoWorkers(int threadCount) {
    this.threadCount = threadCount;
    ThreadFactory threads = CriticalThreads.createFactory("crypto");
    for (int index = 0; index < threadCount; index++) {
      Semaphore wakeSignal = new Semaphore(0);
      sleepingThreads.push(wakeSignal);
      threads.newThread(() -> runUntilClosed(wakeSignal)).start();
    }
  }

  @Override
  public int getThreadCount() {
    return threadCount;
  }

  @Override
  public void queueWork(long estimatedMicros, Runnable work) {
    Semaphore wakeSignal;
    synchronized (this) {
      jobs.add(new Job(estimatedMicros, updateBusyTime(), work));
      backlogMicros += estimatedMicros;
      int runningCount = threadCount - sleepingThreads.size();
      wakeSignal =
          backlogMicros < runningCount * BACKLOG_MICROS_PER_RUNNING_THREAD
              ? null
              : sleepingThreads.poll();
    }
    if (wakeSignal != null) {
      wakeSignal.release();
    }
  }

  /** Returns the sum of the threads' elapsed time from each wake-up signal to the next sleep. */
  public synchronized long getBusyNanos() {
    updateBusyTime();
    return busyNanos;
  }

  /** Returns how long the oldest queued job has waited, or 0. */
  public synchronized long getWaitNanos() {
    return jobs.isEmpty() ? 0 : System.nanoTime() - jobs.element().queuedAtNanos();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    sleepingThreads.forEach(Semaphore::release);
  }

  private void runUntilClosed(Semaphore wakeSignal) {
    wakeSignal.acquireUninterruptibly();
    while (!isClosed) {
      Job job = takeJob(wakeSignal);
      if (job != null) {
        job.work().run();
      } else if (!isClosed) {
        wakeSignal.acquireUninterruptibly();
      }
    }
  }

  /** Precedes each change of the number of sleeping threads. Returns the current time. */
  private long updateBusyTime() {
    long nowNanos = System.nanoTime();
    busyNanos += (nowNanos - busyUpdateNanos) * (threadCount - sleepingThreads.size());
    busyUpdateNanos = nowNanos;
    return nowNanos;
  }

  /** Returns the oldest job, or registers the calling thread as sleeping. */
  private synchronized @Nullable Job takeJob(Semaphore wakeSignal) {
    Job job = jobs.poll();
    if (job == null) {
      updateBusyTime();
      sleepingThreads.push(wakeSignal);
    } else {
      backlogMicros -= job.estimatedMicros();
    }
    return job;
  }
}
