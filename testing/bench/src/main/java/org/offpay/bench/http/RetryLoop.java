package org.offpay.bench.http;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.http.ConnectionPool.Target;
import org.offpay.bench.plan.WeightedSampler;

/**
 * Runs operations on one event loop: chooses their gateway, and retries as the shipped client does.
 */
final class RetryLoop {
  private static final long RECONNECT_DELAY_MILLIS = 100;

  private final EventLoop eventLoop;
  private final List<Target> targets;
  private final GatewayActivity activity;
  private final AbandonedConnections abandoned;
  private final WeightedSampler gatewaySampler;
  private final SplittableRandom random = new SplittableRandom();
  private final List<ConnectionPool> fastPools = new ArrayList<>();
  private final List<ConnectionPool> callPools = new ArrayList<>();
  private final List<ConnectionPool> slowPools = new ArrayList<>();

  /** Creates a loop that opens up to {@code maxConnectionCount} connections of each speed. */
  RetryLoop(
      EventLoop eventLoop,
      List<Target> targets,
      ConnectionProfile profile,
      GatewayActivity activity,
      int maxConnectionCount,
      int maxAbandonedCount) {
    this.eventLoop = eventLoop;
    this.targets = targets;
    this.activity = activity;
    abandoned = new AbandonedConnections(maxAbandonedCount, activity);
    gatewaySampler = WeightedSampler.createZipf(targets.size(), profile.gatewayZipfExponent());
    for (int gateway = 0; gateway < targets.size(); gateway++) {
      // Half of the limit follows the traffic, and half is spread evenly for failover.
      double share = (gatewaySampler.getProbability(gateway) + 1.0 / targets.size()) / 2;
      int limit = (int) Math.ceil(share * maxConnectionCount);
      int callLimit = Math.max(1, limit / 4);
      int uploadLimit = Math.max(1, limit - callLimit);
      Target target = targets.get(gateway);
      fastPools.add(new ConnectionPool(eventLoop, target, profile, false, uploadLimit, abandoned));
      callPools.add(new ConnectionPool(eventLoop, target, profile, false, callLimit, abandoned));
      slowPools.add(new ConnectionPool(eventLoop, target, profile, true, limit, abandoned));
    }
  }

  void submit(RetriedRequest operation) {
    eventLoop.execute(
        () -> startAttempt(operation, gatewaySampler.drawIndex(random), operation.isSlow(), null));
  }

  void repeatOperation(RetriedRequest operation) {
    eventLoop.execute(() -> connectAndRepeat(operation));
  }

  void openConnections(double uploadCount, double callCount) {
    eventLoop.execute(
        () -> {
          for (int gateway = 0; gateway < fastPools.size(); gateway++) {
            double share = gatewaySampler.getProbability(gateway);
            fastPools.get(gateway).openConnections((int) Math.ceil(uploadCount * share));
            callPools.get(gateway).openConnections((int) Math.ceil(callCount * share));
          }
        });
  }

  private void startAttempt(
      RetriedRequest operation, int gateway, boolean isSlow, @Nullable Failover failover) {
    Exchange exchange =
        new Exchange(operation, gateway, attempt -> handleAttempt(operation, attempt, failover));
    List<ConnectionPool> pools = operation.isUpload() ? fastPools : callPools;
    (isSlow ? slowPools : pools).get(gateway).startExchange(exchange);
  }

  private void handleAttempt(
      RetriedRequest operation, Attempt attempt, @Nullable Failover failover) {
    boolean isComplete = operation.handleAttempt(attempt);
    activity.recordAttempt(attempt, isComplete);
    if (isComplete) {
      return;
    }
    if (activity.isStalled()) {
      operation.abandon(attempt);
      activity.recordAbandonment();
    } else if (!eventLoop.isShuttingDown()) {
      Failover next = failover != null ? failover : new Failover(targets.size(), attempt.gateway());
      // A retry is never slow, or a request that outlasts the gateway's timeout would never end.
      eventLoop.schedule(
          () -> startAttempt(operation, next.takeNextGateway(), false, next),
          next.drawDelayMillis(attempt),
          TimeUnit.MILLISECONDS);
    }
  }

  private void connectAndRepeat(RetriedRequest operation) {
    int gateway = gatewaySampler.drawIndex(random);
    repeatAttempt(
        operation,
        gateway,
        new ConnectionPool(
            eventLoop, targets.get(gateway), ConnectionProfile.UNTIMED, false, 1, abandoned));
  }

  private void repeatAttempt(RetriedRequest operation, int gateway, ConnectionPool pool) {
    Consumer<Attempt> listener =
        attempt -> {
          operation.handleAttempt(attempt);
          if (eventLoop.isShuttingDown()) {
            return;
          }
          if (attempt.response() != null) {
            repeatAttempt(operation, gateway, pool);
          } else {
            eventLoop.schedule(
                () -> connectAndRepeat(operation), RECONNECT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
          }
        };
    pool.startExchange(new Exchange(operation, gateway, listener));
  }
}
