package org.offpay.ledgerclient.shard;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.monitoring.StageTimers;
import org.offpay.cluster.monitoring.StageTimers.Stage;
import org.offpay.transport.Futures;
import org.offpay.transport.NodeCaller;
import org.offpay.transport.RpcException;
import org.offpay.transport.RpcException.Reason;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The unanswered operations of one traffic class for one shard. It sends them within its credit,
 * and resends them until their timeouts. Only {@link #offer} and the queries of its state are
 * thread-safe; the rest runs on the client's scheduler.
 */
final class ShardQueue {
  private static final Logger logger = LoggerFactory.getLogger(ShardQueue.class);
  private static final long MAX_QUEUED_BYTES = 32 << 20;
  private static final long OVERLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Payments wait for a slow commit this many times as long as for a leader. */
  private static final int PAYMENT_TIMEOUT_DIVISOR = 4;

  /** One call to one node. Compared by identity. */
  private final class Call {
    final List<Operation<?>> operations = new ArrayList<>(1);
    final int nodeId = leader.getTargetId();
    final long generation = leader.getGeneration();
    final long startNanos = dispatcher.getNowNanos();
    int bodyBytes;
    int chargedBytes;
    int inFlightBytesAtStart;

    CallFormat getFormat() {
      return operations.get(0).format();
    }

    int countPayments() {
      return bodyBytes / getFormat().paymentBytes();
    }
  }

  private final int shard;
  private final TrafficClass trafficClass;
  private final LeaderTracker leader;
  private final NodeCaller links;
  private final Dispatcher dispatcher;
  private final CreditWindow credit;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final UnsentOperations unsent = new UnsentOperations();
  private final Set<Call> calls = new LinkedHashSet<>();
  private int inFlightBytes;
  private long lastResponseNanos;

  /** When the shard last showed a commit, or the queue stopped being empty. */
  private volatile long progressNanos;

  /** Payments that have timed out, and are resent until the shard decides them. */
  private volatile @Nullable Operation<?> probe;

  /** The time of the first response after the last failure. */
  private long recoveredAtNanos;

  private volatile @Nullable RuntimeException lastError;

  /** The latest {@code OVERLOADED} failure, which answers to other calls do not clear. */
  private String refusalMessage = "";

  private long refusedAtNanos;

  ShardQueue(
      int shard,
      TrafficClass trafficClass,
      LeaderTracker leader,
      NodeCaller links,
      Dispatcher dispatcher) {
    this.shard = shard;
    this.trafficClass = trafficClass;
    this.leader = leader;
    this.links = links;
    this.dispatcher = dispatcher;
    credit = new CreditWindow(trafficClass);
    lastResponseNanos = dispatcher.getNowNanos();
    recoveredAtNanos = lastResponseNanos;
    progressNanos = lastResponseNanos;
  }

  CreditWindow getCredit() {
    return credit;
  }

  /** Queues {@code operation}, or fails it at once if the queue is full. */
  void offer(Operation<?> operation) {
    if (isEmpty()) {
      progressNanos = operation.submittedAtNanos();
    }
    if (queuedBytes.addAndGet(operation.getChargedBytes()) > MAX_QUEUED_BYTES) {
      failOperation(
          operation,
          new ShardUnavailableException(
              shard, true, "its queue exceeds " + MAX_QUEUED_BYTES + " bytes"));
    } else {
      unsent.add(operation);
    }
  }

  boolean isEmpty() {
    return queuedBytes.get() == 0;
  }

  long getUnsentBytes() {
    return unsent.getBodyBytes();
  }

  boolean isAvailable() {
    return probe == null;
  }

  /** Returns whether calls are failing, but have not timed out yet. */
  boolean isFailingOver() {
    return isAvailable() && !isEmpty() && hasLostLeader();
  }

  private boolean hasLostLeader() {
    return lastError != null && !isLeaderOverloaded();
  }

  private boolean isLeaderOverloaded() {
    return lastError instanceof RpcException error && error.getReason() == Reason.OVERLOADED;
  }

  /** Sends as much as the credit allows, and returns the number of payments or requests. */
  int sendOperations() {
    int sentCount = 0;
    while (getFreeCreditBytes() > 0
        && !unsent.isEmpty()
        && leader.getBackoffNanos(dispatcher.getNowNanos()) == 0) {
      Call call = sendCall();
      sentCount +=
          trafficClass == TrafficClass.PAYMENTS ? call.countPayments() : call.operations.size();
    }
    if (trafficClass != TrafficClass.PAYMENTS) {
      shedOperations();
    }
    return sentCount;
  }

  private int getFreeCreditBytes() {
    long waitNanos =
        calls.isEmpty() ? 0 : dispatcher.getNowNanos() - calls.iterator().next().startNanos;
    return credit.getLimitBytes(waitNanos) - inFlightBytes;
  }

  /**
   * Fails the requests that are still unsent although the leader has answered others for too long.
   */
  private void shedOperations() {
    Predicate<Operation<?>> isOverdue =
        operation ->
            operation.getWaitNanos(recoveredAtNanos, lastResponseNanos)
                >= operation.timeoutNanos() / 2;
    for (Operation<?> operation; (operation = unsent.pollOldestLive(isOverdue)) != null; ) {
      String cause =
          !refusalMessage.isEmpty() && refusedAtNanos - operation.submittedAtNanos() >= 0
              ? refusalMessage
              : "no credit to send";
      failOperation(operation, new ShardUnavailableException(shard, true, cause));
    }
  }

  private Call sendCall() {
    Call call = new Call();
    int maxBytes = Math.min(trafficClass.maxBatchBytes, getFreeCreditBytes());
    long timeoutNanos = 0;
    Predicate<Operation<?>> fitsCall =
        next ->
            call.operations.isEmpty()
                || (next.body().length <= maxBytes - call.bodyBytes
                    && next.format().equals(call.getFormat()));
    for (Operation<?> next; (next = unsent.pollNext(fitsCall)) != null; ) {
      call.operations.add(next);
      call.bodyBytes += next.body().length;
      call.chargedBytes += next.getChargedBytes();
      timeoutNanos = Math.max(timeoutNanos, next.timeoutNanos());
    }
    ByteBuffer prefix = call.getFormat().prefix().duplicate();
    ByteBuf request =
        ShardMessages.allocateRequest(shard, prefix.remaining() + call.bodyBytes)
            .writeBytes(prefix);
    call.operations.forEach(operation -> request.writeBytes(operation.body()));
    calls.add(call);
    inFlightBytes += call.chargedBytes;
    call.inFlightBytesAtStart = inFlightBytes;
    // A call outlasts its operations and keeps its credit, because the leader may still work on it.
    links
        .call(
            call.nodeId,
            call.getFormat().service(),
            request,
            2 * TimeUnit.NANOSECONDS.toMillis(timeoutNanos))
        .thenApply(response -> readAnswer(call, response))
        .whenComplete((answer, error) -> finishCall(call, answer, error));
    return call;
  }

  private ByteBuffer readAnswer(Call call, byte[] response) {
    ByteBuffer answer = ShardMessages.readAnswer(response);

    if (trafficClass == TrafficClass.PAYMENTS
        && answer.remaining() != call.countPayments() * call.getFormat().answerBytes()) {
      throw new RpcException(
          Reason.FAILED,
          "got "
              + answer.remaining()
              + " bytes of decisions for "
              + call.countPayments()
              + " payments");
    }
    return answer;
  }

  private void finishCall(Call call, ByteBuffer answer, @Nullable Throwable error) {
    boolean isOldest = !calls.isEmpty() && calls.iterator().next() == call;
    if (!removeCall(call)) {
      return;
    }
    if (error == null) {
      call.operations.forEach(this::endProbe);
      recordResponse(call, isOldest);
      call.operations.forEach(operation -> operation.complete(answer));
    } else if (Futures.unwrapError(error) instanceof NotLeaderException notLeader) {
      retryOnOtherNode(call, notLeader, notLeader.getLeaderId());
    } else {
      handleFailure(call, RpcException.from(error));
    }
    if (!unsent.isEmpty()) {
      dispatcher.requestDispatch();
    }
  }

  private void recordResponse(Call call, boolean isOldest) {
    lastResponseNanos = dispatcher.getNowNanos();
    if (hasLostLeader()) {
      recoveredAtNanos = lastResponseNanos;
    }
    lastError = null;
    leader.recordSuccess();
    // Payments that overtake others are copies, which need no commit and so show no capacity.
    if (isOldest || trafficClass != TrafficClass.PAYMENTS) {
      progressNanos = lastResponseNanos;
      credit.recordResponse(call.inFlightBytesAtStart, lastResponseNanos - call.startNanos);
    }
    queuedBytes.addAndGet(-call.chargedBytes);
    if (trafficClass == TrafficClass.PAYMENTS) {
      StageTimers timers = dispatcher.getStageTimers();
      timers.recordStage(
          Stage.DISPATCH, call.startNanos - call.operations.get(0).submittedAtNanos());
      timers.recordStage(Stage.SHARD_CALL, lastResponseNanos - call.startNanos);
    }
  }

  private void handleFailure(Call call, RpcException error) {
    switch (error.getReason()) {
      case UNREACHABLE, UNRESPONSIVE ->
          retryOnOtherNode(call, error, NotLeaderException.UNKNOWN_LEADER);
      case OVERLOADED -> {
        refusalMessage = String.valueOf(error.getMessage());
        refusedAtNanos = dispatcher.getNowNanos();
        retryCall(call, error, OVERLOAD_DELAY_NANOS);
      }
      case TIMEOUT -> {
        credit.recordFailure();
        call.operations.forEach(this::expireOperation);
      }
      case FORBIDDEN, FAILED -> failCall(call, error);
    }
  }

  private boolean removeCall(Call call) {
    boolean wasOutstanding = calls.remove(call);
    if (wasOutstanding) {
      inFlightBytes -= call.chargedBytes;
    }
    return wasOutstanding;
  }

  private void retryOnOtherNode(Call call, RuntimeException error, int hintedLeaderId) {
    leader.recordFailure(call.generation, hintedLeaderId);
    retryCall(call, error, leader.getRetryDelayNanos());
  }

  private void retryCall(Call call, RuntimeException error, long delayNanos) {
    lastError = error;
    credit.recordFailure();
    leader.startBackoff(dispatcher.getNowNanos() + delayNanos);
    unsent.addFirst(call.operations);
  }

  private void failCall(Call call, RuntimeException error) {
    call.operations.forEach(operation -> failOperation(operation, error));
  }

  private void failOperation(Operation<?> operation, RuntimeException error) {
    queuedBytes.addAndGet(-operation.getChargedBytes());
    endProbe(operation);
    operation.result().completeExceptionally(error);
  }

  /** Fails the operations that have timed out. */
  void expireOperations(long nowNanos) {
    for (Call call : calls) {
      for (Operation<?> operation : call.operations) {
        if (isTimedOut(operation, nowNanos) && !operation.result().isDone()) {
          reportTimeout(operation);
        }
      }
    }
    unsent
        .removeMatching(operation -> isTimedOut(operation, nowNanos))
        .forEach(this::expireOperation);
  }

  /** Drops an operation that is neither in a call nor unsent, unless it is the probe. */
  @SuppressWarnings("ReferenceEquality")
  private void expireOperation(Operation<?> operation) {
    reportTimeout(operation);
    if (operation == probe) {
      unsent.addFirst(List.of(operation));
    } else {
      queuedBytes.addAndGet(-operation.getChargedBytes());
    }
  }

  private void reportTimeout(Operation<?> operation) {
    ShardUnavailableException error = createTimeoutError();
    if (trafficClass == TrafficClass.PAYMENTS && isAvailable() && !error.isOverloaded()) {
      probe = operation;
      logger.warn("Payments wait because {}", error.getMessage());
    }
    operation.result().completeExceptionally(error);
  }

  @SuppressWarnings("ReferenceEquality")
  private void endProbe(Operation<?> operation) {
    if (operation == probe) {
      probe = null;
      logger.info("Shard {} gets payments again", shard);
    }
  }

  /** Payments wait for as long as the shard commits. */
  private boolean isTimedOut(Operation<?> operation, long nowNanos) {
    return trafficClass == TrafficClass.PAYMENTS
        ? nowNanos - progressNanos
            >= operation.timeoutNanos() / (lastError == null ? 1 : PAYMENT_TIMEOUT_DIVISOR)
        : nowNanos - operation.submittedAtNanos() >= operation.timeoutNanos();
  }

  /** Resends what has stalled on a former leader, and returns whether any call has stalled. */
  boolean retryStalledCalls(long nowNanos) {
    List<Call> stalled =
        calls.stream().filter(call -> nowNanos - call.startNanos > STALL_NANOS).toList();
    for (Call call : stalled) {
      if (call.nodeId != leader.getTargetId()) {
        removeCall(call);
        retryCall(call, new NotLeaderException(leader.getTargetId()), 0);
        dispatcher.requestDispatch();
      }
    }
    return !stalled.isEmpty();
  }

  void failAllOperations(RuntimeException error) {
    for (Call call : List.copyOf(calls)) {
      removeCall(call);
      failCall(call, error);
    }
    unsent.removeMatching(operation -> true).forEach(operation -> failOperation(operation, error));
  }

  private ShardUnavailableException createTimeoutError() {
    String cause =
        lastError == null
            ? "node-" + leader.getTargetId() + " has not answered"
            : lastError.getMessage();
    return new ShardUnavailableException(shard, isLeaderOverloaded(), "timed out; " + cause);
  }
}
