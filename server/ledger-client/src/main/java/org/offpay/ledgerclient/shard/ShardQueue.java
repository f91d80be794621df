package org.offpay.ledgerclient.shard;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Decision;
import org.offpay.transport.Futures;
import org.offpay.transport.NodeLinks;
import org.offpay.transport.RpcException;
import org.offpay.transport.RpcException.Reason;
import org.offpay.transport.Service;

/**
 * The unanswered operations of one traffic class for one shard: batches them, and resends them
 * until their deadlines. Only {@link #offer} is thread-safe; the rest runs on the client's event
 * loop.
 */
final class ShardQueue {
  static final long MAX_QUEUED_BYTES = 32 << 20;

  private static final long OVERLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long BACKLOG_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(125);
  private static final long BACKLOG_WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** A write of this size costs the leader less than the payments in it. */
  private static final int MAX_DEFERRED_BYTES = 128 << 10;

  /** A leader whose round trip is at least this long is saturated. */
  private static final long SATURATED_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final long REPLAY_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** One call to one node. Compared by identity. */
  private final class Attempt {
    final List<Operation<?>> operations = new ArrayList<>(1);
    final int nodeId = leader.getTargetId();
    final long generation = leader.getGeneration();
    final long startNanos;
    long timeoutNanos;
    int bodyBytes;
    int chargedBytes;
    int inFlightBytesAtStart;

    Attempt(long startNanos) {
      this.startNanos = startNanos;
    }

    void add(Operation<?> operation) {
      operations.add(operation);
      timeoutNanos = Math.max(timeoutNanos, getDeadlineNanos(operation) - startNanos);
      bodyBytes += operation.body().length;
      chargedBytes += operation.getChargedBytes();
    }
  }

  private final int shard;
  private final TrafficClass trafficClass;
  private final LeaderTracker leader;
  private final NodeLinks links;
  private final Runnable dispatchRequest;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Queue<Operation<?>> submitted = new ConcurrentLinkedQueue<>();
  private final Queue<Operation<?>> retried = new ArrayDeque<>();
  private final Set<Attempt> attempts = new HashSet<>();
  private final SendWindow window;
  private int inFlightBytes;
  private long lastAnswerNanos = System.nanoTime() - REPLAY_IDLE_TIMEOUT_NANOS;
  private long resumeNanos = System.nanoTime();
  private @Nullable RuntimeException lastError;

  ShardQueue(
      int shard,
      TrafficClass trafficClass,
      int clientCount,
      LeaderTracker leader,
      NodeLinks links,
      Runnable dispatchRequest) {
    this.shard = shard;
    this.trafficClass = trafficClass;
    this.leader = leader;
    this.links = links;
    this.dispatchRequest = dispatchRequest;
    window = new SendWindow(trafficClass, clientCount);
  }

  /** Queues {@code operation}, or fails it at once if the queue is full. */
  void offer(Operation<?> operation) {
    if (queuedBytes.addAndGet(operation.getChargedBytes()) > MAX_QUEUED_BYTES) {
      queuedBytes.addAndGet(-operation.getChargedBytes());
      operation
          .result()
          .completeExceptionally(
              new ShardUnavailableException(
                  shard, true, "its queue exceeds " + MAX_QUEUED_BYTES + " bytes"));
    } else {
      submitted.add(operation);
    }
  }

  boolean isEmpty() {
    return queuedBytes.get() == 0;
  }

  /** Returns how long unsent operations still wait after a failure; 0 if none does. */
  long getBackoffNanos(long nowNanos) {
    return selectSource().isEmpty() ? 0 : Math.max(0, resumeNanos - nowNanos);
  }

  /**
   * Returns whether the leader is late with an answer, so that another small write would only take
   * CPU from its backlog. See journal/overload.md.
   */
  boolean shouldDeferWrites(long nowNanos) {
    long maxAgeNanos = 0;
    long minAgeNanos = Long.MAX_VALUE;
    for (Attempt attempt : attempts) {
      if (attempt.nodeId == leader.getTargetId()) {
        maxAgeNanos = Math.max(maxAgeNanos, nowNanos - attempt.startNanos);
        minAgeNanos = Math.min(minAgeNanos, nowNanos - attempt.startNanos);
      }
    }
    return maxAgeNanos > BACKLOG_AGE_NANOS
        && minAgeNanos < BACKLOG_WRITE_INTERVAL_NANOS
        && queuedBytes.get() - inFlightBytes < MAX_DEFERRED_BYTES;
  }

  /** Sends as much as the window allows, and returns the number of payments or requests. */
  int dispatch(long nowNanos) {
    int sentCount = 0;
    while (nowNanos - resumeNanos >= 0
        && inFlightBytes < window.getLimitBytes()
        && !selectSource().isEmpty()) {
      Attempt attempt = takeBatch(nowNanos);
      sendAttempt(attempt);
      sentCount += trafficClass.countItems(attempt.bodyBytes);
    }
    return sentCount;
  }

  private Queue<Operation<?>> selectSource() {
    return retried.isEmpty() ? submitted : retried;
  }

  private Attempt takeBatch(long nowNanos) {
    Attempt attempt = new Attempt(nowNanos);
    int maxBytes =
        Math.min(trafficClass.getMaxBatchBytes(), window.getLimitBytes() - inFlightBytes);
    Operation<?> next;
    do {
      attempt.add(selectSource().remove());
      next = selectSource().peek();
    } while (next != null && attempt.bodyBytes + next.body().length <= maxBytes);
    return attempt;
  }

  private void sendAttempt(Attempt attempt) {
    ByteBuf request =
        ShardMessages.allocateRequest(shard, trafficClass.isSpooled(), attempt.bodyBytes);
    for (Operation<?> operation : attempt.operations) {
      request.writeBytes(operation.body());
    }
    attempts.add(attempt);
    inFlightBytes += attempt.chargedBytes;
    attempt.inFlightBytesAtStart = inFlightBytes;
    long timeoutMillis = TimeUnit.NANOSECONDS.toMillis(attempt.timeoutNanos) + 1;
    links
        .call(attempt.nodeId, trafficClass.getService(), request, timeoutMillis)
        .thenApply(response -> readAnswer(attempt, response))
        .whenComplete((answer, error) -> finishAttempt(attempt, answer, error));
  }

  private ByteBuffer readAnswer(Attempt attempt, byte[] response) {
    ByteBuffer answer = ShardMessages.readAnswer(response);
    int paymentCount = attempt.bodyBytes / Decision.PAYMENT_LENGTH;
    if (trafficClass.getService() == Service.PAYMENTS
        && answer.remaining() != paymentCount * Long.BYTES) {
      throw new RpcException(
          Reason.FAILED,
          "got " + answer.remaining() + " bytes of decisions for " + paymentCount + " payments");
    }
    return answer;
  }

  private void finishAttempt(Attempt attempt, ByteBuffer answer, @Nullable Throwable error) {
    if (!removeAttempt(attempt)) {
      return;
    }
    if (error == null) {
      leader.recordSuccess();
      lastError = null;
      lastAnswerNanos = System.nanoTime();
      window.setCongested(links.isCongested(attempt.nodeId));
      window.recordAnswer(attempt.inFlightBytesAtStart, lastAnswerNanos - attempt.startNanos);
      queuedBytes.addAndGet(-attempt.chargedBytes);
      attempt.operations.forEach(operation -> operation.complete(answer));
    } else if (Futures.unwrapError(error) instanceof NotLeaderException notLeader) {
      retryOnOtherNode(attempt, notLeader, notLeader.getLeaderId());
    } else {
      handleFailure(attempt, RpcException.from(error));
    }
    if (!selectSource().isEmpty()) {
      dispatchRequest.run();
    }
  }

  private void handleFailure(Attempt attempt, RpcException error) {
    switch (error.getReason()) {
      case UNREACHABLE, SILENT ->
          retryOnOtherNode(attempt, error, NotLeaderException.UNKNOWN_LEADER);
      case OVERLOADED -> retryAttempt(attempt, error, OVERLOAD_DELAY_NANOS);
      case TIMEOUT -> {
        window.recordFailure();
        failAttempt(attempt, createTimeoutError());
      }
      case FORBIDDEN, FAILED -> failAttempt(attempt, error);
    }
  }

  private boolean removeAttempt(Attempt attempt) {
    boolean wasOutstanding = attempts.remove(attempt);
    if (wasOutstanding) {
      inFlightBytes -= attempt.chargedBytes;
    }
    return wasOutstanding;
  }

  private void retryOnOtherNode(Attempt attempt, RuntimeException error, int hintedLeaderId) {
    leader.recordFailure(attempt.generation, hintedLeaderId);
    retryAttempt(attempt, error, leader.getRetryDelayNanos());
  }

  private void retryAttempt(Attempt attempt, RuntimeException error, long delayNanos) {
    lastError = error;
    window.recordFailure();
    resumeNanos = System.nanoTime() + delayNanos;
    retried.addAll(attempt.operations);
  }

  private void failAttempt(Attempt attempt, RuntimeException error) {
    attempt.operations.forEach(operation -> discardOperation(operation, error));
  }

  private void discardOperation(Operation<?> operation, RuntimeException error) {
    queuedBytes.addAndGet(-operation.getChargedBytes());
    operation.result().completeExceptionally(error);
  }

  /**
   * Refuses the unsent payments that a saturated leader would answer only after their timeout. They
   * would be spooled and uploaded again, which multiplies its load. See journal/overload.md.
   */
  private void shedPayments(long nowNanos) {
    long roundTripNanos = window.getLastRoundTripNanos();
    boolean isSaturated =
        inFlightBytes >= window.getLimitBytes()
            && roundTripNanos >= SATURATED_ROUND_TRIP_NANOS
            && nowNanos - lastAnswerNanos < ShardClient.MAX_ANSWER_GAP_NANOS;
    while (isSaturated
        && !submitted.isEmpty()
        && submitted.element().deadlineNanos() - nowNanos < 2 * roundTripNanos) {
      discardOperation(submitted.remove(), new ShardSaturatedException(shard));
    }
  }

  /** Fails the operations whose deadline has passed. */
  void expireOperations(long nowNanos) {
    if (trafficClass.isSheddable()) {
      shedPayments(nowNanos);
    }
    for (Queue<Operation<?>> source : List.of(retried, submitted)) {
      for (Iterator<Operation<?>> iterator = source.iterator(); iterator.hasNext(); ) {
        Operation<?> operation = iterator.next();
        if (nowNanos - getDeadlineNanos(operation) >= 0) {
          iterator.remove();
          discardOperation(operation, createTimeoutError());
        }
      }
    }
    for (Attempt attempt : attempts) {
      for (Operation<?> operation : attempt.operations) {
        if (nowNanos - getDeadlineNanos(operation) >= 0 && !operation.result().isDone()) {
          operation.result().completeExceptionally(createTimeoutError());
        }
      }
    }
  }

  /** No client waits for a spooled payment, so it stays queued while the leader answers others. */
  private long getDeadlineNanos(Operation<?> operation) {
    long extensionNanos = lastAnswerNanos + REPLAY_IDLE_TIMEOUT_NANOS - operation.deadlineNanos();
    return operation.deadlineNanos() + (trafficClass.isSpooled() ? Math.max(0, extensionNanos) : 0);
  }

  /** Resends what has stalled on a former leader, and returns whether any attempt has stalled. */
  boolean retryStalledAttempts(long nowNanos) {
    List<Attempt> stalled =
        attempts.stream().filter(attempt -> nowNanos - attempt.startNanos > STALL_NANOS).toList();
    for (Attempt attempt : stalled) {
      if (attempt.nodeId != leader.getTargetId()) {
        removeAttempt(attempt);
        retried.addAll(attempt.operations);
        dispatchRequest.run();
      }
    }
    return !stalled.isEmpty();
  }

  void failAllOperations(RuntimeException error) {
    for (Attempt attempt : List.copyOf(attempts)) {
      removeAttempt(attempt);
      failAttempt(attempt, error);
    }
    while (!selectSource().isEmpty()) {
      discardOperation(selectSource().remove(), error);
    }
  }

  private ShardUnavailableException createTimeoutError() {
    // An outage causes errors. Without any, the leader is alive and too slow.
    boolean overloaded =
        lastError == null
            ? trafficClass.isSheddable()
            : lastError instanceof RpcException error && error.getReason() == Reason.OVERLOADED;
    String cause =
        lastError == null
            ? "node-" + leader.getTargetId() + " has not answered"
            : lastError.getMessage();
    return new ShardUnavailableException(shard, overloaded, "timed out; " + cause);
  }
}
