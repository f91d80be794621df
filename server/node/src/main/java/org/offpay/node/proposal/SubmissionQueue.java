package org.offpay.node.proposal;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.ReplicaUnavailableException;

/**
 * The work that waits for a log entry. A full entry is due at once, and {@link LingerPolicy}
 * decides when a partial one is. Callers are admitted through {@link AdmissionLimit}, which bounds
 * the queue.
 */
final class SubmissionQueue {
  private static final int FULL_ENTRY_PAYMENTS = 4096;
  private static final int FULL_ENTRY_COMMANDS = 512;
  private static final int MAX_PARTIAL_ENTRIES_IN_FLIGHT = 2;
  private static final int MAX_ENTRIES_IN_FLIGHT = 8;
  private static final int FULL_ENTRY_COMMAND_BYTES = 256 << 10;
  private static final long MIN_WAKE_UP_GAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /**
   * The contents of one entry. A tick is proposed even if it has none.
   *
   * @param isCommitSlow whether earlier entries will delay this one
   */
  record Batch(
      List<PendingCommand> commands,
      List<PendingPayments> payments,
      int paymentCount,
      List<PendingRead<?>> readBarriers,
      boolean isTick,
      boolean isCommitSlow) {}

  private final long maxEntryIntervalNanos;
  private final EntryPacer pacer;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition delayShortened = lock.newCondition();
  private final LingerPolicy lingerPolicy = new LingerPolicy(System.nanoTime());
  private final Deque<PendingCommand> commands = new ArrayDeque<>();
  private final Queue<PendingPayments> payments = new ArrayDeque<>();
  private List<PendingRead<?>> readBarriers = new ArrayList<>();
  private int paymentCount;
  private int transferCount;
  private boolean isTickRequested;
  private int entriesInFlight;
  private long lastEntryNanos = System.nanoTime();
  private long wakeUpNanos = System.nanoTime();
  private boolean isClosed;

  SubmissionQueue(Duration maxEntryInterval, EntryPacer pacer) {
    this.pacer = pacer;
    maxEntryIntervalNanos = maxEntryInterval.toNanos();
  }

  /**
   * A step of a transfer goes before all other commands, so that a bulk import does not delay it.
   */
  void addCommand(PendingCommand command, boolean isTransferStep) {
    updateState(
        () -> {
          requireOpen();
          if (isTransferStep) {
            commands.addFirst(command);
            transferCount++;
          } else {
            commands.addLast(command);
            recordArrival(1);
          }
        });
  }

  void addPayments(PendingPayments submission) {
    updateState(
        () -> {
          requireOpen();
          payments.add(submission);
          paymentCount += submission.getUndecidedCount();
          recordArrival(submission.getUndecidedCount());
        });
  }

  void addReadBarrier(PendingRead<?> barrier) {
    updateState(
        () -> {
          requireOpen();
          readBarriers.add(barrier);
          recordArrival(1);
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
        wakeUpNanos = System.nanoTime() + delayNanos;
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
        new Batch(
            batchCommands,
            batchPayments,
            batchPaymentCount,
            readBarriers,
            isTickRequested,
            entriesInFlight >= MAX_PARTIAL_ENTRIES_IN_FLIGHT);
    readBarriers = new ArrayList<>();
    paymentCount -= batchPaymentCount;
    isTickRequested = false;
    entriesInFlight++;
    transferCount = Math.max(0, transferCount - batchCommands.size());
    int itemCount = batchCommands.size() + batchPaymentCount + batch.readBarriers().size();
    lastEntryNanos = System.nanoTime();
    lingerPolicy.recordEntry(batchPaymentCount, itemCount, lastEntryNanos);
    lingerPolicy.extendLinger(
        lastEntryNanos + pacer.recordEntry(this, batchPaymentCount, lastEntryNanos));
    return batch;
  }

  private long getDelayNanos() {
    if (isClosed) {
      return 0;
    }
    if (!hasWork()) {
      return Long.MAX_VALUE;
    }
    long nowNanos = System.nanoTime();
    boolean isFull = paymentCount >= FULL_ENTRY_PAYMENTS || commands.size() >= FULL_ENTRY_COMMANDS;
    if (entriesInFlight >= (isFull ? MAX_ENTRIES_IN_FLIGHT : MAX_PARTIAL_ENTRIES_IN_FLIGHT)) {
      return lastEntryNanos + maxEntryIntervalNanos - nowNanos;
    }
    return isFull ? 0 : lingerPolicy.getDelayNanos(getBacklog(), nowNanos);
  }

  private void recordArrival(int itemCount) {
    lingerPolicy.recordArrival(itemCount, getBacklog(), System.nanoTime());
  }

  private LingerPolicy.Backlog getBacklog() {
    return new LingerPolicy.Backlog(
        paymentCount, commands.size() - transferCount + readBarriers.size());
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
      if (getDelayNanos()
          <= Math.max(0, wakeUpNanos - System.nanoTime() - MIN_WAKE_UP_GAIN_NANOS)) {
        delayShortened.signal();
      }
    } finally {
      lock.unlock();
    }
  }
}
