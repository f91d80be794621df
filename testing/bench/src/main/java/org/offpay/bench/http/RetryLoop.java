package org.offpay.bench.http;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.offpay.bench.http.Attempt.Response;
import org.offpay.bench.http.ConnectionPool.Target;
import org.offpay.bench.plan.WeightedSampler;

/** Runs operations on one event loop: chooses their gateway, and fails over with backoff. */
final class RetryLoop {
  private static final long FIRST_BACKOFF_MILLIS = 25;
  private static final long MAX_BACKOFF_MILLIS = 4_000;

  private final EventLoop eventLoop;
  private final GatewayActivity activity;
  private final WeightedSampler gatewaySampler;
  private final SplittableRandom random = new SplittableRandom();
  private final List<ConnectionPool> fastPools = new ArrayList<>();
  private final List<ConnectionPool> slowPools = new ArrayList<>();

  /** Creates a loop that opens up to {@code maxConnectionCount} connections of each speed. */
  RetryLoop(
      EventLoop eventLoop,
      List<Target> targets,
      ConnectionProfile profile,
      GatewayActivity activity,
      int maxConnectionCount) {
    this.eventLoop = eventLoop;
    this.activity = activity;
    gatewaySampler = WeightedSampler.createZipf(targets.size(), profile.gatewayZipfExponent());
    for (int gateway = 0; gateway < targets.size(); gateway++) {
      // Half of the limit follows the traffic, and half is spread evenly for failover.
      double share = (gatewaySampler.getProbability(gateway) + 1.0 / targets.size()) / 2;
      int limit = (int) Math.ceil(share * maxConnectionCount);
      fastPools.add(new ConnectionPool(eventLoop, targets.get(gateway), profile, false, limit));
      slowPools.add(new ConnectionPool(eventLoop, targets.get(gateway), profile, true, limit));
    }
  }

  void submit(Operation operation) {
    eventLoop.execute(
        () -> startAttempt(operation, gatewaySampler.drawIndex(random), operation.isSlow(), 0));
  }

  void openConnections(double count) {
    eventLoop.execute(
        () -> {
          for (int gateway = 0; gateway < fastPools.size(); gateway++) {
            double share = gatewaySampler.getProbability(gateway);
            fastPools.get(gateway).openConnections((int) Math.ceil(count * share));
          }
        });
  }

  private void startAttempt(Operation operation, int gateway, boolean isSlow, int retryCount) {
    Exchange exchange =
        new Exchange(operation, gateway, attempt -> handleAttempt(operation, attempt, retryCount));
    (isSlow ? slowPools : fastPools).get(gateway).startExchange(exchange);
  }

  private void handleAttempt(Operation operation, Attempt attempt, int retryCount) {
    boolean isComplete = operation.handleAttempt(attempt);
    activity.recordAttempt(attempt, isComplete);
    if (isComplete) {
      return;
    }
    if (activity.isStalled()) {
      operation.abandon(attempt);
      activity.recordAbandonment();
    } else if (!eventLoop.isShuttingDown()) {
      // A retry is never slow, or a request that outlasts the gateway's timeout would never end.
      int gateway = drawOtherGateway(attempt.gateway());
      eventLoop.schedule(
          () -> startAttempt(operation, gateway, false, retryCount + 1),
          computeBackoffMillis(attempt, retryCount),
          TimeUnit.MILLISECONDS);
    }
  }

  private int drawOtherGateway(int gateway) {
    int gatewayCount = fastPools.size();
    return gatewayCount == 1 ? 0 : (gateway + random.nextInt(1, gatewayCount)) % gatewayCount;
  }

  /** The first failover is immediate. Later ones back off with jitter and honor Retry-After. */
  private long computeBackoffMillis(Attempt attempt, int retryCount) {
    if (retryCount == 0 && fastPools.size() > 1) {
      return 0;
    }
    Response response = attempt.response();
    long retryAfterMillis =
        response == null ? 0 : TimeUnit.SECONDS.toMillis(response.retryAfterSeconds());
    long backoffMillis =
        Math.min(MAX_BACKOFF_MILLIS, FIRST_BACKOFF_MILLIS << Math.min(retryCount, 16));
    return retryAfterMillis + random.nextLong(backoffMillis);
  }
}
