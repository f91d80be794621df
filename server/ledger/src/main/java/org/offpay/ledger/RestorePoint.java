package org.offpay.ledger;

import static org.offpay.ledger.api.query.ReadRestoreStatus.MAX_SERIALS_PER_MILLISECOND;

import java.time.Duration;

/**
 * How a shard allows for the log entries that its latest restore may have lost.
 *
 * @param serialFloor above every serial that the old cluster can have issued
 * @param graceEndMillis nothing expires before this time, so that phones can upload again
 */
public record RestorePoint(long serialFloor, long graceEndMillis) {
  static final RestorePoint NONE = new RestorePoint(0, 0);

  /** Exceeds the serials that a wallet obtains before real time overtakes a wrong clock. */
  private static final long MIN_FLOOR_STEP =
      Duration.ofHours(1).toMillis() * MAX_SERIALS_PER_MILLISECOND;

  /** A short grace period must not hurry the bank's systems. */
  private static final Duration MIN_RECOVERY_PERIOD = Duration.ofDays(7);

  /** Returns the time until which a write may be the repetition of a lost one. */
  long getRecoveryEndMillis() {
    return serialFloor == 0
        ? 0
        : Math.max(graceEndMillis, getRestoredAtMillis() + MIN_RECOVERY_PERIOD.toMillis());
  }

  public long getRestoredAtMillis() {
    return serialFloor / MAX_SERIALS_PER_MILLISECOND;
  }

  /** Allows for an earlier restore with {@code previousFloor}, whose clock may have been ahead. */
  public RestorePoint raiseAbove(long previousFloor) {
    return new RestorePoint(Math.max(serialFloor, previousFloor + MIN_FLOOR_STEP), graceEndMillis);
  }

  /** The floor follows from the time, because a counter would be restored along with the ledger. */
  public static RestorePoint create(long restoredAtMillis, Duration gracePeriod) {
    return new RestorePoint(
        restoredAtMillis * MAX_SERIALS_PER_MILLISECOND, restoredAtMillis + gracePeriod.toMillis());
  }
}
