package org.offpay.ledgerclient.shard;

import io.netty.channel.EventLoop;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;

/**
 * Sends the queued work of all shards in one pass on one event loop, so that everything for a node
 * shares one socket write. {@link WritePacer} spaces the passes, and a pass skips the nodes that
 * have a backlog.
 */
final class Dispatcher {
  private static final long CHECK_INTERVAL_MILLIS = 100;
  private static final long DEFERRAL_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A call to a node rather than to a shard. {@code sender} returns its item count. */
  record NodeCall(int nodeId, IntSupplier sender) {}

  private final EventLoop eventLoop;
  private final Collection<ShardRoute> routes;
  private final IntFunction<CompletableFuture<NodeStatus>> statusReader;
  private final WritePacer pacer = new WritePacer(System.nanoTime());
  private final Queue<NodeCall> nodeCalls = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDispatchRequested = new AtomicBoolean();
  private boolean isCheckScheduled;
  private boolean isRetryScheduled;

  Dispatcher(
      EventLoop eventLoop,
      Collection<ShardRoute> routes,
      IntFunction<CompletableFuture<NodeStatus>> statusReader) {
    this.eventLoop = eventLoop;
    this.routes = routes;
    this.statusReader = statusReader;
  }

  /** Thread-safe. The caller bounds the number of queued calls. */
  void addNodeCall(NodeCall call) {
    nodeCalls.add(call);
    requestDispatch();
  }

  /** Thread-safe. Wakes the event loop at most once for each pass. */
  void requestDispatch() {
    if (!isDispatchRequested.get() && isDispatchRequested.compareAndSet(false, true)) {
      eventLoop.execute(this::dispatch);
    }
  }

  private void dispatch() {
    long nowNanos = System.nanoTime();
    long delayNanos = pacer.getLookupDelayNanos(nowNanos);
    if (delayNanos > 0) {
      eventLoop.schedule(this::dispatch, delayNanos, TimeUnit.NANOSECONDS);
      return;
    }
    if (pacer.getDelayNanos(nowNanos) > 0) {
      pacer.recordLookups(sendNodeCalls(findDeferredNodes(nowNanos), new HashSet<>()));
      eventLoop.execute(this::dispatch);
      return;
    }
    isDispatchRequested.set(false);
    long wallClockNanos = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
    // Read second, so that the next dispatch is never just before its multiple of the period.
    long startNanos = System.nanoTime();
    pacer.recordDispatch(startNanos, wallClockNanos, sendQueuedWork(startNanos));
    scheduleCheck();
  }

  private WritePacer.Dispatch sendQueuedWork(long nowNanos) {
    Set<Integer> deferredNodeIds = findDeferredNodes(nowNanos);
    Set<Integer> writtenNodeIds = new HashSet<>();
    int lookupCount = sendNodeCalls(deferredNodeIds, writtenNodeIds);
    int paymentCount = 0;
    int requestCount = 0;
    for (ShardRoute route : routes) {
      if (deferredNodeIds.contains(route.getLeader().getTargetId())) {
        scheduleRetry(DEFERRAL_CHECK_INTERVAL_NANOS);
      } else {
        paymentCount += sendQueue(route, TrafficClass.PAYMENTS, nowNanos, writtenNodeIds);
        paymentCount += sendQueue(route, TrafficClass.SPOOLED_PAYMENTS, nowNanos, writtenNodeIds);
        requestCount += sendQueue(route, TrafficClass.REQUESTS, nowNanos, writtenNodeIds);
      }
    }
    return new WritePacer.Dispatch(writtenNodeIds.size(), paymentCount, requestCount, lookupCount);
  }

  private int sendNodeCalls(Set<Integer> deferredNodeIds, Set<Integer> writtenNodeIds) {
    int itemCount = 0;
    for (Iterator<NodeCall> iterator = nodeCalls.iterator(); iterator.hasNext(); ) {
      NodeCall call = iterator.next();
      if (!deferredNodeIds.contains(call.nodeId())) {
        iterator.remove();
        itemCount += call.sender().getAsInt();
        writtenNodeIds.add(call.nodeId());
      }
    }
    return itemCount;
  }

  private int sendQueue(
      ShardRoute route, TrafficClass trafficClass, long nowNanos, Set<Integer> writtenNodeIds) {
    ShardQueue queue = route.getQueue(trafficClass);
    int itemCount = queue.dispatch(nowNanos);
    if (itemCount > 0) {
      writtenNodeIds.add(route.getLeader().getTargetId());
    }
    scheduleRetry(queue.getBackoffNanos(nowNanos));
    return itemCount;
  }

  private Set<Integer> findDeferredNodes(long nowNanos) {
    Set<Integer> nodeIds = new HashSet<>();
    for (ShardRoute route : routes) {
      if (route.getQueue(TrafficClass.PAYMENTS).shouldDeferWrites(nowNanos)) {
        nodeIds.add(route.getLeader().getTargetId());
      }
    }
    return nodeIds;
  }

  private void scheduleRetry(long delayNanos) {
    if (delayNanos > 0 && !isRetryScheduled) {
      isRetryScheduled = true;
      eventLoop.schedule(
          () -> {
            isRetryScheduled = false;
            requestDispatch();
          },
          delayNanos,
          TimeUnit.NANOSECONDS);
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      eventLoop.schedule(this::checkProgress, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void checkProgress() {
    isCheckScheduled = false;
    long nowNanos = System.nanoTime();
    for (ShardRoute route : routes) {
      if (!route.getQueues().stream().allMatch(ShardQueue::isEmpty)) {
        scheduleCheck();
        route.checkProgress(nowNanos, statusReader);
      }
    }
  }
}
