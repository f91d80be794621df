package org.offpay.transport;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The direct link to a node and, while that is down or congested, links through the nodes that
 * share a shard with it. A call uses a relay only once the node has answered through it, so calls
 * to a stopped node still fail at once. Thread-safe.
 */
final class NodeRoute {
  private static final Logger logger = LoggerFactory.getLogger(NodeRoute.class);
  static final long PROBE_INTERVAL_MILLIS = 500;
  private static final long POLL_INTERVAL_MILLIS = 20;
  private static final int MAX_POLL_COUNT = 75;
  private static final long CONGESTION_LIFETIME_MILLIS = 60_000;

  private record Waiter(CompletableFuture<Boolean> result, long lastPollIndex) {}

  private final int nodeId;
  private final NodeLink direct;
  private final Scheduler scheduler;
  private final Supplier<List<NodeLink>> relayedLinkFactory;

  // Written on the event loop.
  private volatile List<NodeLink> relayedLinks = List.of();
  private volatile boolean isDirectCongested;
  private boolean isRelayed;
  private boolean isClosed;
  private long pollIndex;

  /** Oldest first. They share one poll, because an outage fails thousands of calls a second. */
  private final Queue<Waiter> waiters = new ArrayDeque<>();

  /** All links must run on the thread of {@code scheduler}. */
  NodeRoute(
      int nodeId,
      NodeLink direct,
      Scheduler scheduler,
      Supplier<List<NodeLink>> relayedLinkFactory) {
    this.nodeId = nodeId;
    this.direct = direct;
    this.scheduler = scheduler;
    this.relayedLinkFactory = relayedLinkFactory;
  }

  CompletableFuture<byte[]> call(Service service, ByteBuf request, long timeoutMillis) {
    CompletableFuture<byte[]> response = selectLink().call(service, request, timeoutMillis);
    response.whenComplete(
        (unused, error) -> {
          if (error != null) {
            scheduler.execute(() -> handleFailure(error));
          }
        });
    return response;
  }

  /** See {@link NodeCaller#awaitRoute}. */
  CompletableFuture<Boolean> awaitRoute() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    scheduler.execute(
        () -> {
          openRelayedLinks();
          waiters.add(new Waiter(result, pollIndex + MAX_POLL_COUNT));
          if (waiters.size() == 1) {
            pollLinks();
          }
        });
    // The scheduler drops its tasks when the transport closes.
    return result.completeOnTimeout(
        false, 2 * MAX_POLL_COUNT * POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  void close() {
    direct.close();
    scheduler.execute(
        () -> {
          isClosed = true;
          closeRelayedLinks();
        });
  }

  private void handleFailure(Throwable error) {
    if (error instanceof RpcException failure
        && failure.getReason() == RpcException.Reason.TIMEOUT
        && !isDirectCongested) {
      direct.checkCongestion(this::avoidDirectLink);
    }
    openRelayedLinks();
  }

  /** An idle link shows no congestion, so only calls can test it again. */
  private void avoidDirectLink() {
    isDirectCongested = true;
    scheduleTask(() -> isDirectCongested = false, CONGESTION_LIFETIME_MILLIS);
    openRelayedLinks();
  }

  private boolean isDirectUsable() {
    return direct.isResponsive() && !isDirectCongested;
  }

  private NodeLink selectLink() {
    return isDirectUsable()
        ? direct
        : relayedLinks.stream().filter(NodeLink::isResponsive).findFirst().orElse(direct);
  }

  /** Repeats while there are waiters. */
  private void pollLinks() {
    boolean isResponsive = selectLink().isResponsive();
    boolean mayConnect =
        direct.hasConnection() || relayedLinks.stream().anyMatch(NodeLink::hasConnection);
    while (!waiters.isEmpty()
        && (isResponsive || !mayConnect || waiters.element().lastPollIndex() <= pollIndex)) {
      waiters.remove().result().complete(isResponsive);
    }
    pollIndex++;
    if (!waiters.isEmpty()) {
      scheduleTask(this::pollLinks, POLL_INTERVAL_MILLIS);
    }
  }

  private void openRelayedLinks() {
    if (relayedLinks.isEmpty() && !isDirectUsable() && !isClosed) {
      relayedLinks = relayedLinkFactory.get();
      if (!relayedLinks.isEmpty()) {
        relayedLinks.forEach(NodeLink::probeNode);
        scheduleTask(this::checkLinks, PROBE_INTERVAL_MILLIS);
      }
    }
  }

  /** Runs until the direct link is back and no call needs a relay, or until every relay fails. */
  private void checkLinks() {
    setRelayed(selectLink() != direct);
    boolean isFinished =
        isDirectUsable()
            ? relayedLinks.stream().allMatch(NodeLink::isIdle)
            : relayedLinks.stream().noneMatch(NodeLink::hasConnection);
    if (isFinished) {
      closeRelayedLinks();
      return;
    }
    if (!isDirectUsable()) {
      direct.probeNode();
      relayedLinks.forEach(NodeLink::probeNode);
    }
    scheduleTask(this::checkLinks, PROBE_INTERVAL_MILLIS);
  }

  private void setRelayed(boolean value) {
    if (value != isRelayed) {
      isRelayed = value;
      logger.warn(
          "Calls to node-{} {} through another node", nodeId, value ? "go" : "no longer go");
    }
  }

  private void closeRelayedLinks() {
    relayedLinks.forEach(NodeLink::close);
    relayedLinks = List.of();
  }

  private void scheduleTask(Runnable task, long delayMillis) {
    scheduler.scheduleTask(task, TimeUnit.MILLISECONDS.toNanos(delayMillis));
  }
}
