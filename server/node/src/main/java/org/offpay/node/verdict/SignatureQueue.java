package org.offpay.node.verdict;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import org.offpay.crypto.Workers;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.crypto.batch.SignatureBatch;
import org.offpay.protocol.Domain;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.ParityHint;

/**
 * Verifies payers' signatures in batches, which fill from all gateways while the threads are busy.
 * A queue gives the workers a bounded number of batches at a time, so the queues of a node share
 * the threads in proportion to their bounds, however long one of them is. Thread-safe.
 */
final class SignatureQueue {
  /** The estimated work of a full batch. */
  static final int BATCH_MICROS = 6_000;

  static final int BATCHED_MICROS = 13;
  static final int LIBRARY_MICROS = 70;

  /** Takes the results of a batch, on the thread that has verified it. */
  interface Listener {
    /** Throws if nobody needs the queued payments verified any more. They all fail then. */
    void requireDemand();

    void handleVerified(List<PendingVerdict> valid, List<PendingVerdict> invalid);

    void handleFailure(List<PendingVerdict> payments, Throwable error);
  }

  private final Workers workers;
  private final BatchVerifier verifier;
  private final int maxJobCount;
  private final Listener listener;

  // Guarded by this.
  private final Queue<PendingVerdict> payments = new ArrayDeque<>();

  /** Each has its own budget, so that bad signatures slow no other queue. */
  private final Deque<SignatureBatch> idleBatches = new ArrayDeque<>();

  private int unhintedCount;
  private int waitingJobCount;
  private int runningJobCount;

  SignatureQueue(Workers workers, BatchVerifier verifier, int maxJobCount, Listener listener) {
    this.workers = workers;
    this.verifier = verifier;
    this.maxJobCount = maxJobCount;
    this.listener = listener;
  }

  synchronized void addPayments(List<PendingVerdict> added) {
    for (PendingVerdict payment : added) {
      payments.add(payment);
      unhintedCount += hasHint(payment) ? 0 : 1;
    }
    startJobs();
  }

  /** Returns the estimated work of the payments that wait for a thread. */
  synchronized long getQueuedMicros() {
    return (long) unhintedCount * LIBRARY_MICROS
        + (long) (payments.size() - unhintedCount) * getHintedMicros(verifier);
  }

  /** Returns how long the oldest payment has waited for a thread, or 0. */
  synchronized long getWaitNanos() {
    return payments.isEmpty() ? 0 : System.nanoTime() - payments.element().call.startNanos();
  }

  /** Returns the estimated work of verifying a payment that has a hint. */
  static int getHintedMicros(BatchVerifier verifier) {
    return verifier.getState() == BatchVerifier.State.ACTIVE ? BATCHED_MICROS : LIBRARY_MICROS;
  }

  private void startJobs() {
    long unassignedMicros = getQueuedMicros() - (long) waitingJobCount * BATCH_MICROS;
    while (unassignedMicros > 0 && waitingJobCount + runningJobCount < maxJobCount) {
      waitingJobCount++;
      workers.queueWork(Math.min(unassignedMicros, BATCH_MICROS), this::runJob);
      unassignedMicros -= BATCH_MICROS;
    }
  }

  private void runJob() {
    try {
      listener.requireDemand();
    } catch (RuntimeException e) {
      listener.handleFailure(cancelJob(), e);
      return;
    }
    List<PendingVerdict> taken;
    SignatureBatch batch;
    synchronized (this) {
      waitingJobCount--;
      runningJobCount++;
      taken = takePayments();
      batch = idleBatches.isEmpty() ? verifier.createIsolatedBatch() : idleBatches.pop();
    }
    try {
      verifyPayments(taken, batch);
    } catch (RuntimeException e) {
      listener.handleFailure(taken, e);
    }
    batch.clear();
    synchronized (this) {
      runningJobCount--;
      idleBatches.push(batch);
      startJobs();
    }
  }

  /** Ends a waiting job, and returns all queued payments. */
  private synchronized List<PendingVerdict> cancelJob() {
    List<PendingVerdict> taken = new ArrayList<>(payments);
    payments.clear();
    unhintedCount = 0;
    waitingJobCount--;
    return taken;
  }

  private List<PendingVerdict> takePayments() {
    List<PendingVerdict> taken = new ArrayList<>();
    int hintedMicros = getHintedMicros(verifier);
    for (int micros = 0; micros < BATCH_MICROS && !payments.isEmpty(); ) {
      PendingVerdict payment = payments.remove();
      boolean hasHint = hasHint(payment);
      unhintedCount -= hasHint ? 0 : 1;
      micros += hasHint ? hintedMicros : LIBRARY_MICROS;
      taken.add(payment);
    }
    return taken;
  }

  private void verifyPayments(List<PendingVerdict> taken, SignatureBatch batch) {
    for (PendingVerdict payment : taken) {
      batch.add(
          copyBytes(payment, PaymentLayout.PAYER_KEY_OFFSET, WalletKey.LENGTH),
          Domain.PAYMENT.bindMessage(
              payment.call.request().bankId(), copyBytes(payment, 0, PaymentLayout.BODY_LENGTH)),
          copyBytes(
              payment,
              PaymentLayout.BODY_LENGTH,
              PaymentLayout.SIGNED_LENGTH - PaymentLayout.BODY_LENGTH),
          payment.call.request().getHint(payment.index));
    }
    batch.verify();
    List<PendingVerdict> valid = new ArrayList<>(taken.size());
    List<PendingVerdict> invalid = new ArrayList<>();
    for (int index = 0; index < taken.size(); index++) {
      (batch.isValid(index) ? valid : invalid).add(taken.get(index));
    }
    listener.handleVerified(valid, invalid);
  }

  private static byte[] copyBytes(PendingVerdict payment, int fieldOffset, int length) {
    int offset = payment.getOffset() + fieldOffset;
    return Arrays.copyOfRange(payment.getPayments(), offset, offset + length);
  }

  private static boolean hasHint(PendingVerdict payment) {
    return payment.call.request().getHint(payment.index) != ParityHint.UNKNOWN;
  }
}
