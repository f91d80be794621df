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

  private final int gatewayCount;
  private final Random random;
  private int attemptCount;
  private boolean wasRefused;
  private long backoffMillis = FIRST_BACKOFF_MILLIS;

  public RetrySchedule(int gatewayCount, Random random) {
    this.gatewayCount = gatewayCount;
    this.random = random;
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
