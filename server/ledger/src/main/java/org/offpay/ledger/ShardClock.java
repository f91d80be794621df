package org.offpay.ledger;

/** A shard's time, which enters only through the log and never decreases. */
final class ShardClock {
  private long timeMillis;
  private long expiryTimeMillis;
  private long graceEndMillis;

  ShardClock(long timeMillis, long expiryTimeMillis) {
    this.timeMillis = timeMillis;
    this.expiryTimeMillis = expiryTimeMillis;
  }

  long getTimeMillis() {
    return timeMillis;
  }

  /** Returns the time that upload deadlines and retention are compared with. */
  long getExpiryTimeMillis() {
    return expiryTimeMillis;
  }

  /** Suspends expiry for the grace period after a restore. */
  void holdExpiryUntil(long endMillis) {
    graceEndMillis = endMillis;
  }

  void advanceTo(long entryTimeMillis) {
    timeMillis = Math.max(timeMillis, entryTimeMillis);
  }

  /** Advances the expiry time to {@code limitMillis}, or to the current time if that is earlier. */
  void advanceExpiryTo(long limitMillis) {
    if (timeMillis >= graceEndMillis) {
      expiryTimeMillis = Math.max(expiryTimeMillis, Math.min(timeMillis, limitMillis));
    }
  }
}
