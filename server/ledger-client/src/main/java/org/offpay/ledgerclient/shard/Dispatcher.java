package org.offpay.ledgerclient.shard;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.offpay.cluster.monitoring.StageTimers;
import org.offpay.transport.Scheduler;

/**
 * Sends the queued work of all shards in one pass on one thread, so that everything for a node
 * shares one socket write. {@link WritePacer} spaces the passes.
 */
final class Dispatcher {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long HOLD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private record StatusRead(long startNanos, CompletableFuture<NodeStatus> status) {}

  private final Scheduler scheduler;
  private final Collection<ShardRoute> routes;
  private final IntFunction<CompletableFuture<NodeStatus>> statusReader;
  private final WritePacer pacer;
  private final ReferenceClock referenceClock;
  private final StageTimers stageTimers = new StageTimers();
  private final AtomicBoolean isDispatchRequested = new AtomicBoolean();
  private final AtomicInteger holdCount = new AtomicInteger();
  private final AtomicInteger copyCount = new AtomicInteger();
  private final Queue<Runnable> preparations = new ConcurrentLinkedQueue<>();
  private final Map<Integer, StatusRead> statusReadsByNodeId = new HashMap<>();
  private boolean isCheckScheduled;
  private boolean isRetryScheduled;

  Dispatcher(
      Scheduler scheduler,
      Collection<ShardRoute> routes,
      IntFunction<CompletableFuture<NodeStatus>> statusReader) {
    this.scheduler = scheduler;
    this.routes = routes;
    this.statusReader = statusReader;
    pacer = new WritePacer(scheduler.getNowNanos());
    referenceClock = new ReferenceClock(scheduler, this::readFirstLeaderStatus);
  }

  long getNowNanos() {
    return scheduler.getNowNanos();
  }

  StageTimers getStageTimers() {
    return stageTimers;
  }

  long getBatchingDelayNanos(long leadNanos) {
    return pacer.getBatchingDelayNanos(leadNanos, getNowNanos());
  }

  /** See {@link ShardClient#recordCopies}. Thread-safe. */
  void recordCopies(int count) {
    copyCount.addAndGet(count);
  }

  /** See {@link ShardClient#holdDispatchFor}. Thread-safe. */
  Runnable holdDispatchFor(Runnable work) {
    holdCount.incrementAndGet();
    return () -> {
      try {
        work.run();
      } finally {
        holdCount.decrementAndGet();
      }
    };
  }

  /** Thread-safe. Wakes the scheduler at most once for each pass. */
  void requestDispatch() {
    if (!isDispatchRequested.get() && isDispatchRequested.compareAndSet(false, true)) {
      scheduler.execute(this::dispatch);
    }
  }

  /** See {@link ShardClient#runBeforeDispatch}. Thread-safe. */
  void addPreparation(Runnable task) {
    preparations.add(task);
  }

  /** Thread-safe. */
  void runPreparations() {
    for (Runnable task; (task = preparations.poll()) != null; ) {
      task.run();
    }
  }

  private void dispatch() {
    long delayNanos = pacer.getDelayNanos(getNowNanos());
    if (delayNanos > 0 || (holdCount.get() > 0 && pacer.allowsHold(getNowNanos()))) {
      scheduler.scheduleTask(this::dispatch, delayNanos > 0 ? delayNanos : HOLD_POLL_NANOS);
      return;
    }
    // Before the flag is cleared, so that their calls request no further dispatch.
    runPreparations();
    isDispatchRequested.set(false);
    if (!preparations.isEmpty()) {
      requestDispatch();
    }
    pacer.recordDispatch(getNowNanos(), referenceClock.getNowNanos(), sendQueuedWork());
    scheduleCheck();
    if (pacer.isAligned()) {
      // Late in the period, when neither side is busy with a burst.
      referenceClock.probeIfDue(pacer.getDelayNanos(getNowNanos()) * 3 / 4);
    }
  }

  /** Every client knows shard 0, and agrees on its leader. */
  private CompletableFuture<NodeStatus> readFirstLeaderStatus() {
    ShardRoute first = Collections.min(routes, Comparator.comparingInt(ShardRoute::getShard));
    return statusReader.apply(first.getLeader().getTargetId());
  }

  private WritePacer.Dispatch sendQueuedWork() {
    Set<Integer> leaderIds = new HashSet<>();
    int paymentCount = 0;
    int requestCount = 0;
    for (ShardRoute route : routes) {
      int previousCount = paymentCount + requestCount;
      requestCount += route.getQueue(TrafficClass.PROBES).sendOperations();
      requestCount += route.getQueue(TrafficClass.REQUESTS).sendOperations();
      requestCount += route.getQueue(TrafficClass.BALANCES).sendOperations();
      requestCount += route.getQueue(TrafficClass.TRANSIT).sendOperations();
      paymentCount += route.getQueue(TrafficClass.PAYMENTS).sendOperations();
      if (paymentCount + requestCount > previousCount) {
        leaderIds.add(route.getLeader().getTargetId());
      }
      scheduleRetry(route.getLeader().getBackoffNanos(getNowNanos()));
    }
    return new WritePacer.Dispatch(
        leaderIds.size(), paymentCount, requestCount, copyCount.getAndSet(0));
  }

  private void scheduleRetry(long delayNanos) {
    if (delayNanos > 0 && !isRetryScheduled) {
      isRetryScheduled = true;
      scheduler.scheduleTask(
          () -> {
            isRetryScheduled = false;
            requestDispatch();
          },
          delayNanos);
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      scheduler.scheduleTask(this::checkProgress, CHECK_INTERVAL_NANOS);
    }
  }

  /** A status covers all shards of a node, and many of them stall together. */
  private CompletableFuture<NodeStatus> readSharedStatus(int nodeId) {
    StatusRead latest = statusReadsByNodeId.get(nodeId);
    if (latest == null || getNowNanos() - latest.startNanos() >= CHECK_INTERVAL_NANOS) {
      latest = new StatusRead(getNowNanos(), statusReader.apply(nodeId));
      statusReadsByNodeId.put(nodeId, latest);
    }
    return latest.status();
  }

  private void checkProgress() {
    isCheckScheduled = false;
    for (ShardRoute route : routes) {
      if (!route.getQueues().stream().allMatch(ShardQueue::isEmpty)) {
        scheduleCheck();
        route.checkProgress(getNowNanos(), this::readSharedStatus);
      }
    }
  }
}
