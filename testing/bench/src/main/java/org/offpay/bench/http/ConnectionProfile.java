package org.offpay.bench.http;

import java.time.Duration;
import org.offpay.bench.workload.Workload;
import org.offpay.bench.workload.Workload.Uplink;

/**
 * How a {@link GatewayClient} uses connections.
 *
 * @param requestsPerConnection 0 keeps connections alive
 * @param isHedged whether a silent attempt gets a second beside it
 * @param responseTimeout how long an attempt may take
 * @param stallTimeout operations are abandoned once none has completed for this long
 */
public record ConnectionProfile(
    int requestsPerConnection,
    double gatewayZipfExponent,
    double datagramFraction,
    Uplink uplink,
    boolean isHedged,
    Duration responseTimeout,
    Duration stallTimeout) {

  /** For set-up and the final audit: fast, persistent connections spread evenly. */
  public static final ConnectionProfile UNTIMED =
      new ConnectionProfile(
          0, 0, 0, new Uplink(0, 0, 0, 0, 0), false, Duration.ofSeconds(30), Duration.ofMinutes(5));

  /** A working gateway answers within 2 s, if only with {@code pending}. */
  private static final Duration TIMED_RESPONSE_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration TIMED_STALL_TIMEOUT = Duration.ofSeconds(60);

  public static ConnectionProfile fromWorkload(Workload workload) {
    return new ConnectionProfile(
        workload.requestsPerConnection(),
        workload.gatewayZipfExponent(),
        workload.datagramFraction(),
        workload.uplink(),
        /* isHedged= */ true,
        TIMED_RESPONSE_TIMEOUT,
        TIMED_STALL_TIMEOUT);
  }

  /** Returns whether a steady load needs no new connections. */
  boolean isPersistent() {
    return requestsPerConnection == 0 && uplink.hangupFraction() == 0;
  }

  /** Returns the share of fast sync messages that go in datagrams. Abandoned connections do not. */
  double computeDatagramShare() {
    return datagramFraction * (requestsPerConnection == 0 ? 1 : 1 - uplink.abandonedFraction());
  }

  /** Returns the share of the connections that datagrams leave which is abandoned. */
  double computeAbandonedShare(boolean isSlow) {
    return isSlow || uplink.abandonedFraction() == 0
        ? uplink.abandonedFraction()
        : uplink.abandonedFraction() / (1 - computeDatagramShare());
  }
}
