package org.offpay.bench.http;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.offpay.client.RetrySchedule;

/** The retries of one phone: the shipped client's order of the gateways and its delays. */
final class Failover {
  private final int gatewayCount;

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
    gateway = (gateway + 1) % gatewayCount;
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
