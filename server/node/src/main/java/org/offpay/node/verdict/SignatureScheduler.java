package org.offpay.node.verdict;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.offpay.crypto.Workers;
import org.offpay.crypto.batch.BatchVerifier;
import org.offpay.crypto.batch.SignatureBatch;
import org.offpay.protocol.Domain;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletKey;
import org.offpay.protocol.crypto.ParityHint;

/**
 * Verifies payers' signatures for all shards of a node, in a bounded number of jobs at a time. The
 * shards take turns, however long one of their queues is, and a batch that one cannot fill takes
 * payments of the next. A shard that has recently had many invalid signatures shares no batch and
 * no batch's budget with the others, because those signatures make a batch slow. Thread-safe.
 */
final class SignatureScheduler {
  /** The estimated work of a full batch. */
  static final int BATCH_MICROS = 6_000;

  static final int BATCHED_MICROS = 13;
  static final int LIBRARY_MICROS = 70;

  /** A shard is isolated once more than this share of about the last thousand was invalid. */
  private static final double MAX_INVALID_SHARE = 0.01;

  private static final int INVALID_SHARE_WINDOW = 1_000;
  private static final long ISOLATION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Takes the results for one shard, on the thread that has verified them. */
  interface Listener {
    /** Throws if the queued payments need no verification any more. They all fail then. */
    void requireDemand();

    void handleVerified(List<PendingVerdict> valid, List<PendingVerdict> invalid);

    void handleFailure(List<PendingVerdict> payments, Throwable error);
  }

  /** The payments of one shard that wait for a thread. Its fields are guarded by the scheduler. */
  final class ShardQueue {
    private final Listener listener;
    private final Queue<PendingVerdict> payments = new ArrayDeque<>();
    private int unhintedCount;
    private double invalidShare;
    private long isolationEndNanos = System.nanoTime();

    private ShardQueue(Listener listener) {
      this.listener = listener;
    }

    void addPayments(List<PendingVerdict> added) {
      if (added.isEmpty()) {
        return;
      }
      int addedUnhintedCount = (int) added.stream().filter(payment -> !hasHint(payment)).count();
      synchronized (SignatureScheduler.this) {
        if (payments.isEmpty()) {
          waitingQueues.add(this);
        }
        payments.addAll(added);
        unhintedCount += addedUnhintedCount;
        startJobs();
      }
    }

    /** Returns the estimated work of the payments that wait for a thread. */
    long getQueuedMicros() {
      synchronized (SignatureScheduler.this) {
        return (long) unhintedCount * LIBRARY_MICROS
            + (long) (payments.size() - unhintedCount) * getHintedMicros(verifier);
      }
    }

    private boolean isIsolated(long nowNanos) {
      return nowNanos - isolationEndNanos < 0;
    }

    /** Moves payments to {@code job} until it is full. */
    private void fillJob(Job job) {
      Part part = new Part(this);
      job.parts.add(part);
      try {
        listener.requireDemand();
      } catch (RuntimeException e) {
        part.cancellation = e;
        part.payments.addAll(payments);
        payments.clear();
        unhintedCount = 0;
      }
      int hintedMicros = job.isIsolated ? LIBRARY_MICROS : getHintedMicros(verifier);
      while (job.micros < BATCH_MICROS && !payments.isEmpty()) {
        PendingVerdict payment = payments.remove();
        boolean hasHint = hasHint(payment);
        unhintedCount -= hasHint ? 0 : 1;
        job.micros += hasHint ? hintedMicros : LIBRARY_MICROS;
        part.payments.add(payment);
      }
    }

    private void recordResults(int count, int invalidCount) {
      synchronized (SignatureScheduler.this) {
        invalidShare +=
            (invalidCount - invalidShare * Math.min(count, INVALID_SHARE_WINDOW))
                / INVALID_SHARE_WINDOW;
        if (invalidShare > MAX_INVALID_SHARE) {
          isolationEndNanos = System.nanoTime() + ISOLATION_NANOS;
        }
      }
    }
  }

  /** The payments of one shard in a job. */
  private static final class Part {
    final ShardQueue queue;
    final List<PendingVerdict> payments = new ArrayList<>();
    @Nullable RuntimeException cancellation;

    Part(ShardQueue queue) {
      this.queue = queue;
    }
  }

  private static final class Job {
    final List<Part> parts = new ArrayList<>();
    boolean isIsolated;
    int micros;
  }

  private final Workers workers;
  private final BatchVerifier verifier;
  private final int maxJobCount;

  // Guarded by this.
  /** The queues that have payments, in the order of their turns. */
  private final Deque<ShardQueue> waitingQueues = new ArrayDeque<>();

  private final Deque<SignatureBatch> idleSharedBatches = new ArrayDeque<>();
  private final Deque<SignatureBatch> idleIsolatedBatches = new ArrayDeque<>();
  private int waitingJobCount;
  private int runningJobCount;

  SignatureScheduler(Workers workers, BatchVerifier verifier, int maxJobCount) {
    this.workers = workers;
    this.verifier = verifier;
    this.maxJobCount = maxJobCount;
  }

  ShardQueue createQueue(Listener listener) {
    return new ShardQueue(listener);
  }

  /** Returns how long the oldest payment of a shard that is not isolated has waited, or 0. */
  synchronized long getWaitNanos() {
    long nowNanos = System.nanoTime();
    return waitingQueues.stream()
        .filter(queue -> !queue.isIsolated(nowNanos))
        .mapToLong(queue -> nowNanos - queue.payments.element().call.startNanos())
        .max()
        .orElse(0);
  }

  /** Returns the estimated work of verifying a payment that has a hint. */
  static int getHintedMicros(BatchVerifier verifier) {
    return verifier.getState() == BatchVerifier.State.ACTIVE ? BATCHED_MICROS : LIBRARY_MICROS;
  }

  private void startJobs() {
    long unassignedMicros = -(long) waitingJobCount * BATCH_MICROS;
    for (ShardQueue queue : waitingQueues) {
      unassignedMicros += queue.getQueuedMicros();
    }
    while (unassignedMicros > 0 && waitingJobCount + runningJobCount < maxJobCount) {
      waitingJobCount++;
      workers.queueWork(Math.min(unassignedMicros, BATCH_MICROS), this::runJob);
      unassignedMicros -= BATCH_MICROS;
    }
  }

  private void runJob() {
    Job job;
    Deque<SignatureBatch> idleBatches;
    SignatureBatch batch;
    synchronized (this) {
      waitingJobCount--;
      runningJobCount++;
      job = takeJob();
      idleBatches = job.isIsolated ? idleIsolatedBatches : idleSharedBatches;
      batch = idleBatches.isEmpty() ? verifier.createIsolatedBatch() : idleBatches.pop();
      startJobs();
    }
    verifyParts(job.parts, batch);
    batch.clear();
    synchronized (this) {
      runningJobCount--;
      idleBatches.push(batch);
      startJobs();
    }
  }

  private Job takeJob() {
    long nowNanos = System.nanoTime();
    Job job = new Job();
    job.isIsolated = !waitingQueues.isEmpty() && waitingQueues.element().isIsolated(nowNanos);
    Iterator<ShardQueue> queues = waitingQueues.iterator();
    while (job.micros < BATCH_MICROS && queues.hasNext()) {
      ShardQueue queue = queues.next();
      if (queue.isIsolated(nowNanos) == job.isIsolated) {
        queues.remove();
        queue.fillJob(job);
      }
    }
    for (Part part : job.parts) {
      if (!part.queue.payments.isEmpty()) {
        waitingQueues.add(part.queue);
      }
    }
    return job;
  }

  private static void verifyParts(List<Part> parts, SignatureBatch batch) {
    List<Part> verifiedParts = new ArrayList<>(parts.size());
    for (Part part : parts) {
      if (part.cancellation == null) {
        verifiedParts.add(part);
      } else {
        part.queue.listener.handleFailure(part.payments, part.cancellation);
      }
    }
    int reportedCount = 0;
    try {
      verifiedParts.forEach(part -> part.payments.forEach(payment -> addPayment(batch, payment)));
      batch.verify();
      for (int startIndex = 0; reportedCount < verifiedParts.size(); reportedCount++) {
        Part part = verifiedParts.get(reportedCount);
        reportResults(part, batch, startIndex);
        startIndex += part.payments.size();
      }
    } catch (RuntimeException e) {
      for (Part part : verifiedParts.subList(reportedCount, verifiedParts.size())) {
        part.queue.listener.handleFailure(part.payments, e);
      }
    }
  }

  private static void addPayment(SignatureBatch batch, PendingVerdict payment) {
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

  private static void reportResults(Part part, SignatureBatch batch, int startIndex) {
    List<PendingVerdict> valid = new ArrayList<>(part.payments.size());
    List<PendingVerdict> invalid = new ArrayList<>();
    for (int index = 0; index < part.payments.size(); index++) {
      (batch.isValid(startIndex + index) ? valid : invalid).add(part.payments.get(index));
    }
    part.queue.recordResults(part.payments.size(), invalid.size());
    part.queue.listener.handleVerified(valid, invalid);
  }

  private static byte[] copyBytes(PendingVerdict payment, int fieldOffset, int length) {
    int offset = payment.getOffset() + fieldOffset;
    return Arrays.copyOfRange(payment.getPayments(), offset, offset + length);
  }

  private static boolean hasHint(PendingVerdict payment) {
    return payment.call.request().getHint(payment.index) != ParityHint.UNKNOWN;
  }
}
