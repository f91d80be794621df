package org.offpay.relay.upload;

import java.time.Duration;
import java.util.Random;
import org.offpay.api.ApiException;

/** The delay between a phone's uploads while it has undecided packets. Not thread-safe. */
public final class UploadBackoff {
  private static final long FIRST_BACKOFF_MILLIS = 500;
  private static final long MAX_BACKOFF_MILLIS = 30_000;

  private final Random random;
  private Duration retryAfter = Duration.ZERO;
  private long backoffMillis = FIRST_BACKOFF_MILLIS;

  public UploadBackoff(Random random) {
    this.random = random;
  }

  /**
   * Returns the gateway's {@code Retry-After} plus a uniformly random delay, so that a crowd does
   * not retry in step. Its upper bound doubles with each upload that yields no verdict.
   */
  public Duration drawDelay() {
    return retryAfter.plusMillis((long) (random.nextDouble() * backoffMillis));
  }

  /** {@code hasAdvanced} means that a verdict arrived, or that none was due. */
  public void recordUpload(boolean hasAdvanced, Duration newRetryAfter) {
    retryAfter = newRetryAfter;
    backoffMillis =
        hasAdvanced ? FIRST_BACKOFF_MILLIS : Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
  }

  public void recordFailure(Exception failure) {
    Throwable cause = failure instanceof ApiException ? failure : failure.getCause();
    recordUpload(
        /* hasAdvanced= */ false,
        cause instanceof ApiException refusal ? refusal.getRetryAfter() : Duration.ZERO);
  }
}
