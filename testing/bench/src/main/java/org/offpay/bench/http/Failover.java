package org.offpay.bench.http;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.offpay.client.RetrySchedule;

/** The retries of one phone: its own order of the gateways, and the shipped client's delays. */
final class Failover {
  private final int gatewayCount;

  /** Empty until the first retry. */
  private final List<Integer> gateways = new ArrayList<>();

  private int gateway;
  private RetrySchedule schedule;

  Failover(int gatewayCount, int firstGateway) {
    this.gatewayCount = gatewayCount;
    gateway = firstGateway;
    schedule = new RetrySchedule(gatewayCount, ThreadLocalRandom.current());
  }

  /** Starts the phone's next operation. */
  void resetDelays() {
    schedule = new RetrySchedule(gatewayCount, ThreadLocalRandom.current());
  }

  int getGateway() {
    return gateway;
  }

  void setGateway(int preferredGateway) {
    gateway = preferredGateway;
  }

  int takeNextGateway() {
    if (gateways.isEmpty()) {
      IntStream.range(0, gatewayCount).forEach(gateways::add);
      Collections.shuffle(gateways, ThreadLocalRandom.current());
    }
    gateway = gateways.get((gateways.indexOf(gateway) + 1) % gatewayCount);
    return gateway;
  }

  int getGatewayCount() {
    return gatewayCount;
  }

  /**
   * Records a failed round of {@code hedgeCount + 1} attempts, and returns the next one's delay.
   */
  long drawDelayMillis(int status, int retryAfterSeconds, int hedgeCount) {
    schedule.recordHedges(hedgeCount);
    return schedule.drawDelayMillis(status, TimeUnit.SECONDS.toMillis(retryAfterSeconds));
  }
}
