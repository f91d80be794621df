package org.offpay.bench.http;

import java.time.Duration;
import org.offpay.bench.workload.Workload;
import org.offpay.bench.workload.Workload.Uplink;

/**
 * How a {@link GatewayClient} uses connections.
 *
 * @param requestsPerConnection 0 keeps connections alive
 * @param responseTimeout how long an attempt may take before another gateway is tried
 * @param stallTimeout operations are abandoned once none has completed for this long
 */
public record ConnectionProfile(
    int requestsPerConnection,
    double gatewayZipfExponent,
    Uplink uplink,
    Duration responseTimeout,
    Duration stallTimeout) {

  /** For set-up and the final audit: fast, persistent connections spread evenly. */
  public static final ConnectionProfile UNTIMED =
      new ConnectionProfile(
          0, 0, new Uplink(0, 0, 0, 0), Duration.ofSeconds(30), Duration.ofMinutes(5));

  /** A working gateway answers within 2 s, if only with {@code pending}. */
  private static final Duration TIMED_RESPONSE_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration TIMED_STALL_TIMEOUT = Duration.ofSeconds(60);

  public static ConnectionProfile fromWorkload(Workload workload) {
    return new ConnectionProfile(
        workload.requestsPerConnection(),
        workload.gatewayZipfExponent(),
        workload.uplink(),
        TIMED_RESPONSE_TIMEOUT,
        TIMED_STALL_TIMEOUT);
  }

  /** Returns whether a steady load needs no new connections. */
  boolean isPersistent() {
    return requestsPerConnection == 0 && uplink.hangupFraction() == 0;
  }
}
