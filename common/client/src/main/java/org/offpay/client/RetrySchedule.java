package org.offpay.client;

import java.util.Random;

/**
 * The delays between the attempts of one request, each of which goes to the next gateway. It has no
 * clock and no thread, so blocking and asynchronous clients can share it.
 */
public final class RetrySchedule {
  /** The status of an attempt that got no response from a gateway. */
  public static final int NO_RESPONSE = 0;

  private static final int FIRST_SERVER_ERROR = 500;
  private static final long FIRST_BACKOFF_MILLIS = 100;
  private static final long MAX_BACKOFF_MILLIS = 2_000;

  /**
   * How long the first gateway may be silent before a probe goes to the next, as in RFC 8305. A
   * request has one probe, a connection or a datagram, so probes cannot multiply an overload.
   */
  public static final long PROBE_DELAY_MILLIS = 300;

  private static final long FIRST_HEDGE_DELAY_MILLIS = 1_000;
  private static final int MAX_HEDGE_DOUBLINGS = 4;

  /** A longer body is assumed to cross a link of 4 kB/s, which a second copy would congest. */
  private static final int SMALL_BODY_LENGTH = 8192;

  private static final int SLOW_BYTES_PER_MILLI = 4;

  private final int gatewayCount;
  private final Random random;
  private int attemptCount;
  private boolean wasRefused;
  private long backoffMillis = FIRST_BACKOFF_MILLIS;

  public RetrySchedule(int gatewayCount, Random random) {
    this.gatewayCount = gatewayCount;
    this.random = random;
  }

  /**
   * Returns how long an attempt that has not completed its TLS handshake may make no progress
   * before the next starts beside it.
   *
   * @param attemptCount the attempts that have started together, at least 1
   */
  public static long computeHedgeDelayMillis(int attemptCount) {
    return attemptCount == 1 ? PROBE_DELAY_MILLIS : computeDoubledDelayMillis(attemptCount - 1);
  }

  /**
   * Returns that delay for an attempt that is sending {@code call}. A bank's call may be slow and
   * expensive, so it is not repeated then.
   */
  public static long computeHedgeDelayMillis(ApiCall<?> call, int attemptCount) {
    long delayMillis = computeDoubledDelayMillis(attemptCount);
    return call.target().startsWith("/v1/bank/")
        ? Integer.MAX_VALUE
        : delayMillis + Math.max(0, call.body().length - SMALL_BODY_LENGTH) / SLOW_BYTES_PER_MILLI;
  }

  private static long computeDoubledDelayMillis(int attemptCount) {
    return FIRST_HEDGE_DELAY_MILLIS << Math.min(attemptCount - 1, MAX_HEDGE_DOUBLINGS);
  }

  /** Records attempts that ran beside the one whose failure is recorded next. */
  public void recordHedges(int hedgeCount) {
    attemptCount += hedgeCount;
  }

  /**
   * Records a failed attempt and returns the delay before the next. It is 0 while the failure may
   * be that of one gateway and another is untried: after no response, or after a first server
   * error. Overload always waits, because an immediate resend would multiply it.
   *
   * @param status the HTTP status, 200 for an upload with undecided packets, or {@link
   *     #NO_RESPONSE}
   * @param retryAfterMillis the response's {@code Retry-After}, or 0
   */
  public long drawDelayMillis(int status, long retryAfterMillis) {
    boolean hasUntriedGateway = ++attemptCount < gatewayCount;
    boolean mayBeLocal = status == NO_RESPONSE || (status >= FIRST_SERVER_ERROR && !wasRefused);
    wasRefused |= status != NO_RESPONSE;
    if (mayBeLocal && hasUntriedGateway) {
      return 0;
    }
    attemptCount = 0;
    long jitteredMillis = (long) (backoffMillis * (1 + random.nextDouble()) / 2);
    backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    return retryAfterMillis + jitteredMillis;
  }
}
