package org.offpay.gateway.packets;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.io.CriticalThreads;

/**
 * The threads for public-key cryptography, with one queue for each stage. The length and delay of
 * the queues define overload.
 *
 * <p>Cryptography runs slower on a thread that has just been woken, so the backlog decides how many
 * threads run, and the last one to be woken is the first to sleep again. The others then never find
 * the queues empty. See journal/gateway-batching.md.
 */
public final class CryptoWorkers implements AutoCloseable {
  /** Kinds of work, with their approximate cost for one packet. */
  enum Stage {
    /** Work that is nearly done never waits behind work that has not started. */
    SIGN(12),
    /** Takes turns with uploads, so that the replay of one shard does not block the others. */
    VERIFY_SPOOLED(110),
    VERIFY_UPLOADED(110);

    private final int packetCostMicros;

    Stage(int packetCostMicros) {
      this.packetCostMicros = packetCostMicros;
    }
  }

  private static final long WAKE_BACKLOG_MICROS_PER_THREAD = 12_000;
  private static final long SLEEP_BACKLOG_MICROS_PER_THREAD = 3_000;

  /** Above the real cost of a task, because one request passes through the queue twice. */
  private static final long REQUEST_TASK_BACKLOG_MICROS = 300;

  /** About the cost of one batch, so that neither requests nor packets starve the other. */
  static final int MAX_CONSECUTIVE_REQUEST_TASKS = 64;

  private static final long MAX_BACKLOG_MICROS_PER_THREAD = 500_000;
  private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Batch(Runnable work, long costMicros, long queuedAtNanos) {}

  private final int threadCount;

  // Guarded by this.
  private final Map<Stage, Queue<Batch>> queues = new EnumMap<>(Stage.class);

  /** A stack, so that the thread with the warmest caches is woken first. */
  private final Deque<Semaphore> sleepingThreads = new ArrayDeque<>();

  /** A stack of the threads that were woken and still run. */
  private final Deque<Semaphore> runningThreads = new ArrayDeque<>();

  private final Queue<Runnable> requestTasks = new ArrayDeque<>();
  private int consecutiveRequestTaskCount;
  private long backlogMicros;
  private long spooledBacklogMicros;

  /** Positive while replays have had more CPU than the uploads that compete with them. */
  private long spooledExcessMicros;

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

  int getThreadCount() {
    return threadCount;
  }

  /** The delay limit applies when other processes take some of the processors. */
  synchronized boolean isOverloaded() {
    Batch oldest = getQueue(Stage.VERIFY_UPLOADED).peek();
    return backlogMicros - spooledBacklogMicros >= threadCount * MAX_BACKLOG_MICROS_PER_THREAD
        || (oldest != null && System.nanoTime() - oldest.queuedAtNanos() > MAX_QUEUE_DELAY_NANOS);
  }

  /** Returns the estimated time in which all threads would finish the queued work. */
  synchronized double getBacklogSeconds() {
    return backlogMicros / 1e6 / threadCount;
  }

  /** Queues {@code work}, which must neither block nor throw. The caller bounds what it admits. */
  void queueBatch(Stage stage, int packetCount, Runnable work) {
    Batch batch = new Batch(work, (long) packetCount * stage.packetCostMicros, System.nanoTime());
    queueWork(
        () -> {
          getQueue(stage).add(batch);
          addBacklog(stage, batch.costMicros());
        });
  }

  /** Queues a short step of a wallet's request, on the same conditions as a batch. */
  public void queueRequestTask(Runnable task) {
    queueWork(() -> requestTasks.add(task));
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    sleepingThreads.forEach(Semaphore::release);
  }

  private void queueWork(Runnable enqueue) {
    Semaphore wakeSignal;
    synchronized (this) {
      enqueue.run();
      if (sleepingThreads.isEmpty()
          || getTotalBacklogMicros() < runningThreads.size() * WAKE_BACKLOG_MICROS_PER_THREAD) {
        return;
      }
      wakeSignal = sleepingThreads.pop();
      runningThreads.push(wakeSignal);
    }
    wakeSignal.release();
  }

  private void runUntilClosed(Semaphore wakeSignal) {
    wakeSignal.acquireUninterruptibly();
    while (!isClosed) {
      Runnable work = takeWork(wakeSignal);
      if (work != null) {
        work.run();
      } else if (!isClosed) {
        wakeSignal.acquireUninterruptibly();
      }
    }
  }

  /** Returns the most urgent work, or registers the calling thread as sleeping. */
  private synchronized @Nullable Runnable takeWork(Semaphore wakeSignal) {
    boolean isSurplus =
        wakeSignal.equals(runningThreads.peek())
            && getTotalBacklogMicros()
                < (runningThreads.size() - 1) * SLEEP_BACKLOG_MICROS_PER_THREAD;
    Runnable work = isSurplus ? null : pollWork();
    if (work == null) {
      runningThreads.remove(wakeSignal);
      sleepingThreads.push(wakeSignal);
    }
    return work;
  }

  private @Nullable Runnable pollWork() {
    if (!requestTasks.isEmpty() && consecutiveRequestTaskCount++ < MAX_CONSECUTIVE_REQUEST_TASKS) {
      return requestTasks.remove();
    }
    consecutiveRequestTaskCount = 0;
    Stage stage = getQueue(Stage.SIGN).isEmpty() ? takeVerificationTurn() : Stage.SIGN;
    Batch batch = getQueue(stage).poll();
    if (batch == null) {
      return requestTasks.poll();
    }
    addBacklog(stage, -batch.costMicros());
    return batch.work();
  }

  private Stage takeVerificationTurn() {
    Batch spooled = getQueue(Stage.VERIFY_SPOOLED).peek();
    Batch uploaded = getQueue(Stage.VERIFY_UPLOADED).peek();
    if (spooled == null || uploaded == null) {
      return spooled == null ? Stage.VERIFY_UPLOADED : Stage.VERIFY_SPOOLED;
    }
    boolean isSpooledNext = spooledExcessMicros <= 0;
    spooledExcessMicros += isSpooledNext ? spooled.costMicros() : -uploaded.costMicros();
    return isSpooledNext ? Stage.VERIFY_SPOOLED : Stage.VERIFY_UPLOADED;
  }

  private void addBacklog(Stage stage, long costMicros) {
    backlogMicros += costMicros;
    spooledBacklogMicros += stage == Stage.VERIFY_SPOOLED ? costMicros : 0;
  }

  private long getTotalBacklogMicros() {
    return backlogMicros + requestTasks.size() * REQUEST_TASK_BACKLOG_MICROS;
  }

  private Queue<Batch> getQueue(Stage stage) {
    return queues.computeIfAbsent(stage, unused -> new ArrayDeque<>());
  }
}
