package org.offpay.gateway.packets;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The threads for public-key cryptography. Verification, which is 90% of it, waits in a queue whose
 * length and delay define overload. Signing has its own threads, so work that is nearly done never
 * waits behind work that has not started.
 */
public final class CryptoWorkers implements AutoCloseable {
  private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** About half a second of work for one processor. */
  private static final int MAX_QUEUED_PACKETS_PER_THREAD = 4096;

  private static final int MAX_QUEUED_PACKETS = 32_768;

  private record Batch(Runnable work, int packetCount, long queuedAtNanos) {}

  private final Queue<Batch> uploadedBatches = new ConcurrentLinkedQueue<>();
  private final Queue<Batch> spooledBatches = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedPacketCount = new AtomicInteger();
  private final int maxQueuedPacketCount;
  private final ForkJoinPool verificationThreads;
  private final ForkJoinPool signingThreads;

  public CryptoWorkers(int threadCount) {
    maxQueuedPacketCount =
        Math.min(MAX_QUEUED_PACKETS, threadCount * MAX_QUEUED_PACKETS_PER_THREAD);
    verificationThreads = createPool("verify", threadCount);
    signingThreads = createPool("sign", threadCount);
  }

  /** Returns the executor for signing. The limit on active packets bounds its queue. */
  Executor getSigningExecutor() {
    return signingThreads;
  }

  /** The delay limit applies when other processes take some of the processors. */
  boolean isOverloaded() {
    Batch oldest = uploadedBatches.peek();
    return queuedPacketCount.get() >= maxQueuedPacketCount
        || (oldest != null && System.nanoTime() - oldest.queuedAtNanos() > MAX_QUEUE_DELAY_NANOS);
  }

  int getQueuedPacketCount() {
    return queuedPacketCount.get();
  }

  /**
   * Queues the verification of a batch. Spooled packets were delivered first, so they run first.
   */
  void queueVerification(int packetCount, boolean isSpooled, Runnable work) {
    queuedPacketCount.addAndGet(packetCount);
    (isSpooled ? spooledBatches : uploadedBatches)
        .add(new Batch(work, packetCount, System.nanoTime()));
    verificationThreads.execute(this::runNextBatch);
  }

  @Override
  public void close() {
    verificationThreads.shutdownNow();
    signingThreads.shutdownNow();
  }

  private void runNextBatch() {
    Batch batch = takeBatch();
    queuedPacketCount.addAndGet(-batch.packetCount());
    batch.work().run();
  }

  private synchronized Batch takeBatch() {
    Batch batch = spooledBatches.poll();
    return batch != null ? batch : uploadedBatches.remove();
  }

  /** This pool starts threads on demand and wakes the one that ran last, whose caches are warm. */
  private static ForkJoinPool createPool(String name, int threadCount) {
    return new ForkJoinPool(
        threadCount,
        pool -> {
          var thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
          thread.setName(name);
          return thread;
        },
        null,
        /* asyncMode= */ true);
  }
}
