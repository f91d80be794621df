package org.offpay.node.proposal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.ReplicaUnavailableException;

/**
 * The work that waits for a log entry, and the rule for when it gets one. An entry costs far more
 * CPU than a payment in it, so the more an entry holds, the longer the next one collects work. A
 * lone payment and a full entry never wait. Callers are admitted through {@link AdmissionLimit},
 * which bounds the queue.
 */
final class SubmissionQueue {
  private static final int FULL_ENTRY_PAYMENTS = 4096;
  private static final int FULL_ENTRY_COMMANDS = 512;
  private static final int MAX_PARTIAL_ENTRIES_IN_FLIGHT = 2;
  private static final int MAX_ENTRIES_IN_FLIGHT = 8;
  private static final int FULL_ENTRY_COMMAND_BYTES = 256 << 10;
  private static final long MAX_LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Above one item in this interval, each wait makes the next one longer, up to the maximum. */
  private static final long LINGER_NANOS_PER_ITEM = TimeUnit.MILLISECONDS.toNanos(4);

  /** This many requests pay for an entry, and their callers may be waiting in a closed loop. */
  private static final int MAX_LINGERING_REQUESTS = 64;

  private static final int MAX_LINGERING_PAYMENTS = 1024;

  /**
   * Busy gateways send at the same instants. Their burst is over once nothing arrives for this
   * long.
   */
  private static final long MAX_BURST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final long BURST_GAP_NANOS_PER_PAYMENT = TimeUnit.MICROSECONDS.toNanos(250);
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  /** The contents of one entry. A tick is proposed even if it has none. */
  record Batch(
      List<PendingCommand> commands,
      List<PendingPayments> payments,
      int paymentCount,
      List<CompletableFuture<Void>> readBarriers,
      boolean isTick) {}

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition delayShortened = lock.newCondition();
  private final Deque<PendingCommand> commands = new ArrayDeque<>();
  private final Queue<PendingPayments> payments = new ArrayDeque<>();
  private List<CompletableFuture<Void>> readBarriers = new ArrayList<>();
  private int paymentCount;
  private boolean isTickRequested;
  private int entriesInFlight;
  private long lingerEndNanos = System.nanoTime();
  private long burstStartNanos;
  private long burstEndNanos;
  private boolean isLingering;
  private boolean isClosed;

  /** An urgent command goes before all others, so that a bulk import does not delay transfers. */
  void addCommand(PendingCommand command, boolean isUrgent) {
    updateState(
        () -> {
          requireOpen();
          if (isUrgent) {
            commands.addFirst(command);
          } else {
            commands.addLast(command);
          }
        });
  }

  void addPayments(PendingPayments submission) {
    updateState(
        () -> {
          requireOpen();
          payments.add(submission);
          paymentCount += submission.getUndecidedCount();
          extendBurst(System.nanoTime());
        });
  }

  void addReadBarrier(CompletableFuture<Void> barrier) {
    updateState(
        () -> {
          requireOpen();
          readBarriers.add(barrier);
        });
  }

  void requestTick() {
    updateState(() -> isTickRequested = !isClosed);
  }

  /** Reports that the entry of a batch was applied, has failed or was not needed. */
  void finishBatch() {
    updateState(() -> entriesInFlight--);
  }

  /** Refuses new work, and releases what is queued without further delay. */
  void close() {
    updateState(() -> isClosed = true);
  }

  /** Blocks until an entry is due. Returns null when the queue is closed and empty. */
  @Nullable Batch takeBatch() throws InterruptedException {
    lock.lock();
    try {
      for (long delayNanos = getDelayNanos(); delayNanos > 0; delayNanos = getDelayNanos()) {
        isLingering = delayNanos != Long.MAX_VALUE;
        delayShortened.awaitNanos(delayNanos);
      }
      return hasWork() ? removeBatch() : null;
    } finally {
      lock.unlock();
    }
  }

  private Batch removeBatch() {
    List<PendingCommand> batchCommands = new ArrayList<>();
    int commandBytes = 0;
    while (!commands.isEmpty()
        && batchCommands.size() < FULL_ENTRY_COMMANDS
        && commandBytes < FULL_ENTRY_COMMAND_BYTES) {
      commandBytes += commands.element().encoded().length;
      batchCommands.add(commands.remove());
    }
    List<PendingPayments> batchPayments = new ArrayList<>();
    int batchPaymentCount = 0;
    while (!payments.isEmpty() && batchPaymentCount < FULL_ENTRY_PAYMENTS) {
      batchPaymentCount += payments.element().getUndecidedCount();
      batchPayments.add(payments.remove());
    }
    Batch batch =
        new Batch(batchCommands, batchPayments, batchPaymentCount, readBarriers, isTickRequested);
    readBarriers = new ArrayList<>();
    paymentCount -= batchPaymentCount;
    isTickRequested = false;
    entriesInFlight++;
    int extraItemCount = batchCommands.size() + batchPaymentCount + batch.readBarriers().size() - 1;
    lingerEndNanos =
        System.nanoTime() + Math.min(MAX_LINGER_NANOS, extraItemCount * LINGER_NANOS_PER_ITEM);
    return batch;
  }

  private long getDelayNanos() {
    if (isClosed) {
      return 0;
    }
    if (paymentCount >= FULL_ENTRY_PAYMENTS || commands.size() >= FULL_ENTRY_COMMANDS) {
      return entriesInFlight < MAX_ENTRIES_IN_FLIGHT ? 0 : Long.MAX_VALUE;
    }
    if (!hasWork() || entriesInFlight >= MAX_PARTIAL_ENTRIES_IN_FLIGHT) {
      return Long.MAX_VALUE;
    }
    boolean isCostAmortized =
        commands.size() + readBarriers.size() >= MAX_LINGERING_REQUESTS
            || paymentCount >= MAX_LINGERING_PAYMENTS;
    long nowNanos = System.nanoTime();
    long burstDelayNanos = payments.isEmpty() ? 0 : burstEndNanos - nowNanos;
    return Math.max(burstDelayNanos, isCostAmortized ? 0 : lingerEndNanos - nowNanos);
  }

  private void extendBurst(long nowNanos) {
    if (payments.size() == 1) {
      burstStartNanos = nowNanos;
    }
    long gapNanos = Math.min(MAX_BURST_GAP_NANOS, (paymentCount - 1) * BURST_GAP_NANOS_PER_PAYMENT);
    burstEndNanos = nowNanos + Math.min(gapNanos, burstStartNanos + MAX_BURST_NANOS - nowNanos);
  }

  private boolean hasWork() {
    return isTickRequested || !commands.isEmpty() || !payments.isEmpty() || !readBarriers.isEmpty();
  }

  private void requireOpen() {
    if (isClosed) {
      throw new ReplicaUnavailableException(
          ReplicaUnavailableException.Reason.NOT_LEADER, "the replica is closed");
    }
  }

  /** Wakes the proposer only if it would otherwise wait too long, since a wake-up costs CPU too. */
  private void updateState(Runnable update) {
    lock.lock();
    try {
      update.run();
      long delayNanos = getDelayNanos();
      if (delayNanos <= 0 || (!isLingering && delayNanos != Long.MAX_VALUE)) {
        delayShortened.signal();
      }
    } finally {
      lock.unlock();
    }
  }
}
