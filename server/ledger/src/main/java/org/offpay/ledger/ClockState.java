package org.offpay.ledger;

import java.util.concurrent.TimeUnit;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.command.AdvanceClock;

/**
 * A shard's two times, and the rule that derives them from its leaders' clocks.
 *
 * @param timeMillis dates records and allowances. It follows the wall clock across an outage.
 * @param confirmedMillis bounds what cannot be undone. It follows monotonic time, never decreases
 *     and never exceeds {@code timeMillis}. It is 0 before the first {@link AdvanceClock}.
 */
public record ClockState(long timeMillis, long confirmedMillis, long bootId, long uptimeMillis) {
  /** A wall clock that is further ahead is not approached until an operator confirms it. */
  public static final long MAX_GRADUAL_GAP_MILLIS = TimeUnit.MINUTES.toMillis(10);

  /** A gap closes by 1 ms in this many. */
  private static final long SLEW_PERIOD_MILLIS = 20;

  /**
   * From format 5, the confirmed time gains at most 1 ms in this many on the uptime. That covers an
   * oscillator's drift. Any faster, it would follow clocks that are wrong.
   */
  private static final long DRIFT_PERIOD_MILLIS = 10_000;

  /** A wall clock that is at most this far behind is waited for. */
  private static final long MAX_AWAITED_LAG_MILLIS = TimeUnit.MINUTES.toMillis(1);

  /**
   * Cloned virtual machines can share a boot id but not an uptime, so a longer interval counts only
   * as far as the wall clock agrees.
   */
  private static final long MAX_UNVERIFIED_INTERVAL_MILLIS = 2_000;

  /** Returns the correction that a clock may make between two uptimes. */
  public static long computeSlewMillis(long fromUptimeMillis, long toUptimeMillis) {
    return countPeriods(fromUptimeMillis, toUptimeMillis, SLEW_PERIOD_MILLIS);
  }

  private static long countPeriods(long fromMillis, long toMillis, long periodMillis) {
    return Math.max(0, toMillis / periodMillis - fromMillis / periodMillis);
  }

  /** Returns the state after {@code reading}, by the rules of entry format {@code format}. */
  public ClockState advance(AdvanceClock reading, int format) {
    long wallMillis = reading.wallMillis();
    if (confirmedMillis == 0) {
      long startMillis = Math.max(timeMillis, wallMillis);
      return createState(startMillis, startMillis, reading);
    }

    long startUptimeMillis = reading.bootId() == bootId ? uptimeMillis : reading.uptimeMillis();
    long elapsedMillis = Math.max(0, reading.uptimeMillis() - startUptimeMillis);
    long slewMillis = computeSlewMillis(startUptimeMillis, reading.uptimeMillis());
    long minStepMillis =
        Math.max(0, Math.min(elapsedMillis, MAX_UNVERIFIED_INTERVAL_MILLIS) - slewMillis);
    long wallStepMillis = wallMillis - confirmedMillis;
    long gainMillis =
        format >= EntryFormat.V5
            ? countPeriods(startUptimeMillis, reading.uptimeMillis(), DRIFT_PERIOD_MILLIS)
            : slewMillis;
    long maxStepMillis =
        elapsedMillis + (wallStepMillis - elapsedMillis > MAX_GRADUAL_GAP_MILLIS ? 0 : gainMillis);
    long allowedStepMillis =
        reading.isConfirmed() ? wallStepMillis : Math.min(wallStepMillis, maxStepMillis);
    long nextConfirmedMillis = confirmedMillis + Math.max(minStepMillis, allowedStepMillis);

    if (wallStepMillis < -MAX_AWAITED_LAG_MILLIS) {
      // The wall clock is before a time that has certainly passed, so it is wrong.
      return createState(timeMillis + minStepMillis, nextConfirmedMillis, reading);
    }
    long nextMillis = Math.max(wallMillis, nextConfirmedMillis);
    boolean hasSteppedBack = nextMillis < timeMillis - MAX_AWAITED_LAG_MILLIS;
    return createState(
        hasSteppedBack ? nextMillis : Math.max(timeMillis, nextMillis),
        nextConfirmedMillis,
        reading);
  }

  private static ClockState createState(
      long timeMillis, long confirmedMillis, AdvanceClock reading) {
    return new ClockState(timeMillis, confirmedMillis, reading.bootId(), reading.uptimeMillis());
  }
}
