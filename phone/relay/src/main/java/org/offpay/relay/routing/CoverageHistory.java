package org.offpay.relay.routing;

import java.util.concurrent.TimeUnit;

/** How often a phone has had coverage recently: a count of intervals with exponential decay. */
public final class CoverageHistory {
  /** The score of a phone that has coverage now. */
  public static final int ONLINE_SCORE = 255;

  private static final long ONLINE_TIMEOUT_MILLIS = TimeUnit.MINUTES.toMillis(1);
  private static final long INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(10);
  private static final double HALF_LIFE_MILLIS = TimeUnit.HOURS.toMillis(24);
  private static final double SCORE_STEPS_PER_DOUBLING = 2;

  private double intervalCount;
  private long coveredAtMillis;

  public void recordCoverage(long nowMillis) {
    boolean isNewInterval =
        intervalCount == 0 || nowMillis / INTERVAL_MILLIS != coveredAtMillis / INTERVAL_MILLIS;
    intervalCount = computeDecayedCount(nowMillis) + (isNewInterval ? 1 : 0);
    coveredAtMillis = nowMillis;
  }

  /** Returns a score on a logarithmic scale, coarse enough that it does not identify the phone. */
  public int computeScore(long nowMillis) {
    if (intervalCount > 0 && Math.abs(nowMillis - coveredAtMillis) < ONLINE_TIMEOUT_MILLIS) {
      return ONLINE_SCORE;
    }
    return (int)
        Math.round(
            SCORE_STEPS_PER_DOUBLING * Math.log1p(computeDecayedCount(nowMillis)) / Math.log(2));
  }

  private double computeDecayedCount(long nowMillis) {
    return intervalCount * Math.pow(0.5, Math.abs(nowMillis - coveredAtMillis) / HALF_LIFE_MILLIS);
  }
}
