package org.offpay.radio;

/** A token bucket that starts full and may go into debt. */
final class RadioBudget {
  private final RadioScheduler clock;
  private final double capacity;
  private final double tokensPerMilli;
  private double tokens;
  private long refilledAtMillis;

  RadioBudget(RadioScheduler clock, double capacity, double tokensPerMilli) {
    this.clock = clock;
    this.capacity = capacity;
    this.tokensPerMilli = tokensPerMilli;
    tokens = capacity;
    refilledAtMillis = clock.getElapsedMillis();
  }

  boolean hasTokens(long count) {
    addTokens(0);
    return tokens >= count;
  }

  /** A negative {@code count} spends tokens. */
  void addTokens(long count) {
    long nowMillis = clock.getElapsedMillis();
    tokens = Math.min(capacity, tokens + (nowMillis - refilledAtMillis) * tokensPerMilli + count);
    refilledAtMillis = nowMillis;
  }
}
