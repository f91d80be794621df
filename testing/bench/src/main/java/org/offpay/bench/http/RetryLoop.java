package org.offpay.bench.http;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.offpay.bench.http.ConnectionPool.Target;
import org.offpay.bench.plan.WeightedSampler;
import org.offpay.client.GatewayDirectory;
import org.offpay.client.GatewaySelector;
import org.offpay.protocol.sync.DatagramToken;

/** Runs operations on one event loop, and holds its connections and sockets. */
final class RetryLoop {
  private static final long RECONNECT_DELAY_MILLIS = 100;

  final EventLoop eventLoop;
  final ConnectionProfile profile;
  final GatewayActivity activity;
  final DatagramLink link;
  private final List<Target> targets;
  private final GatewayDirectory directory;
  private final AbandonedConnections abandoned;
  private final WeightedSampler gatewaySampler;

  private final List<ConnectionPool> fastPools = new ArrayList<>();
  private final List<ConnectionPool> callPools = new ArrayList<>();
  private final List<ConnectionPool> slowPools = new ArrayList<>();

  /** Creates a loop that opens up to {@code maxConnectionCount} connections of each speed. */
  RetryLoop(
      EventLoop eventLoop,
      List<Target> targets,
      GatewayDirectory directory,
      ConnectionProfile profile,
      GatewayActivity activity,
      Queue<DatagramToken> tokens,
      int maxConnectionCount,
      int maxAbandonedCount) {
    this.eventLoop = eventLoop;
    this.targets = targets;
    this.directory = directory;
    this.profile = profile;
    this.activity = activity;
    link = new DatagramLink(eventLoop, targets, profile, tokens);
    abandoned = new AbandonedConnections(maxAbandonedCount, activity);
    gatewaySampler = WeightedSampler.createZipf(targets.size(), profile.gatewayZipfExponent());
    for (int gateway = 0; gateway < targets.size(); gateway++) {
      // Half of the limit follows the traffic, and half is spread evenly for failover.
      double share = (gatewaySampler.getProbability(gateway) + 1.0 / targets.size()) / 2;
      int limit = (int) Math.ceil(share * maxConnectionCount);
      // Set-up has few uploads in flight, and thousands of calls.
      int callLimit =
          Math.max(1, profile.equals(ConnectionProfile.UNTIMED) ? limit * 7 / 8 : limit / 4);
      int uploadLimit = Math.max(1, limit - callLimit);
      Target target = targets.get(gateway);
      fastPools.add(new ConnectionPool(eventLoop, target, profile, false, uploadLimit, abandoned));
      callPools.add(new ConnectionPool(eventLoop, target, profile, false, callLimit, abandoned));
      slowPools.add(new ConnectionPool(eventLoop, target, profile, true, limit, abandoned));
    }
  }

  /** Thread-safe. */
  GatewaySelector createSelector() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return new GatewaySelector(
        directory, gatewaySampler.drawIndex(random), new Random(random.nextLong()));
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

  ConnectionPool getPool(int gateway, boolean isUpload, boolean isSlow) {
    List<ConnectionPool> pools = isUpload ? fastPools : callPools;
    return (isSlow ? slowPools : pools).get(gateway);
  }

  private void connectAndRepeat(RetriedRequest operation) {
    int gateway = gatewaySampler.drawIndex(ThreadLocalRandom.current());
    repeatAttempt(
        operation,
        gateway,
        new ConnectionPool(
            eventLoop, targets.get(gateway), ConnectionProfile.UNTIMED, false, 1, abandoned));
  }

  private void repeatAttempt(RetriedRequest operation, int gateway, ConnectionPool pool) {
    BiConsumer<Exchange, Attempt> listener =
        (exchange, attempt) -> {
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
    pool.startExchange(
        new Exchange(eventLoop, operation::createCall, /* isHangup= */ false, gateway, listener));
  }
}
