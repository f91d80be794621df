package org.offpay.admin.backup.follow;

import java.time.Duration;
import org.offpay.ledger.api.Limits;

/**
 * When a follower downloads a new base, which bounds the log that a restore replays.
 *
 * @param keptCount the number of bases that are kept, with the log since the oldest
 */
public record BaseSchedule(Duration interval, int keptCount) {
  public BaseSchedule {
    Limits.requireRange(
        "the base interval in ms", interval.toMillis(), 1, Limits.MAX_DURATION_MILLIS);
    Limits.requireRange("the number of kept bases", keptCount, 1, Integer.MAX_VALUE);
  }
}
