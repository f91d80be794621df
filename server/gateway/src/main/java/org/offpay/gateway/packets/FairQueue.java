package org.offpay.gateway.packets;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.gateway.packets.PacketTask.Copy;
import org.offpay.protocol.upload.UploadCodec;

/**
 * The packets that wait for cryptography. Submissions take turns, by deficit round robin, so a
 * large or junk request delays only its sender. Not thread-safe.
 */
final class FairQueue {
  /** A packet that has not had its turn after this time is refused. */
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The work of one turn: a typical request of a phone. */
  private static final int QUANTUM_MICROS = 640;

  private static final int REJECTION_PENALTY_MICROS = 500;

  /** A request is junk if it starts with this many invalid packets. */
  private static final int JUNK_PREFIX_LENGTH = 32;

  /** One turn covers a spool file, whose packets have already waited longer than any upload. */
  private static final int OVERDUE_QUANTUM_MICROS = 16 * QUANTUM_MICROS;

  /** A submission takes at most this fraction of the free capacity, so some is always left. */
  private static final int FREE_CAPACITY_DIVISOR = 32;

  /** Admitting less than this would only multiply the requests. */
  private static final int ADMISSION_UNIT = 64;

  /** One submission's part of the queue. */
  static final class Flow {
    private final Queue<Copy> copies = new ArrayDeque<>(0);
    private int quota;
    private int rejectedPrefixCount;
    private int quantumMicros;
    private int deficitMicros;
    private long queuedAtNanos;
  }

  private final Queue<Flow> flows = new ArrayDeque<>();
  private final int capacity;
  private int size;

  FairQueue(int threadCount) {
    capacity = FREE_CAPACITY_DIVISOR * UploadCodec.MAX_PACKET_COUNT + (threadCount << 12);
  }

  /** Returns false if the copy's submission has used its share of the capacity. */
  boolean offerCopy(Copy copy, long nowNanos) {
    Flow flow = copy.submission.flow;
    if (flow.quantumMicros == 0) {
      boolean isOverdue = nowNanos - copy.submission.receivedAtNanos > TIMEOUT_NANOS;
      int share = (capacity - size) / FREE_CAPACITY_DIVISOR / ADMISSION_UNIT * ADMISSION_UNIT;
      flow.quota = isOverdue ? Integer.MAX_VALUE : share;
      flow.quantumMicros = isOverdue ? OVERDUE_QUANTUM_MICROS : QUANTUM_MICROS;
      flow.deficitMicros = flow.quantumMicros;
    }
    if (flow.quota-- <= 0) {
      return false;
    }
    if (flow.copies.isEmpty()) {
      flow.queuedAtNanos = nowNanos;
      flows.add(flow);
    }
    size++;
    return flow.copies.add(copy);
  }

  @Nullable Copy pollCopy() {
    Flow flow = flows.peek();
    while (flow != null && flow.deficitMicros <= 0) {
      flow.deficitMicros += flow.quantumMicros;
      flows.add(flows.remove());
      flow = flows.peek();
    }
    if (flow == null) {
      return null;
    }
    Copy copy = flow.copies.remove();
    flow.deficitMicros -= copy.task.isQueued ? copy.task.costMicros : 0;
    if (flow.copies.isEmpty()) {
      flows.remove();
    }
    size--;
    return copy;
  }

  /** Makes the rest of an invalid packet's submission yield, and returns whether that is junk. */
  static boolean recordRejection(Copy copy) {
    Flow flow = copy.submission.flow;
    flow.deficitMicros -= REJECTION_PENALTY_MICROS;
    return copy.index < JUNK_PREFIX_LENGTH
        && ++flow.rejectedPrefixCount == JUNK_PREFIX_LENGTH
        && flow.quantumMicros == QUANTUM_MICROS;
  }

  void removeCopies(Submission submission, Consumer<Copy> handler) {
    if (flows.remove(submission.flow)) {
      drainFlow(submission.flow, handler);
    }
  }

  void removeExpiredCopies(long nowNanos, Consumer<Copy> handler) {
    flows.stream()
        .filter(flow -> nowNanos - flow.queuedAtNanos >= TIMEOUT_NANOS)
        .forEach(flow -> drainFlow(flow, handler));
    flows.removeIf(flow -> flow.copies.isEmpty());
  }

  private void drainFlow(Flow flow, Consumer<Copy> handler) {
    size -= flow.copies.size();
    flow.copies.forEach(handler);
    flow.copies.clear();
  }

  boolean isEmpty() {
    return size == 0;
  }
}
