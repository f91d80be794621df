package org.offpay.admin.backup.restore;

import java.time.Duration;
import org.offpay.ledger.api.Limits;

/**
 * What an operator chooses for a restore.
 *
 * @param untilMillis log entries with a later time are discarded
 * @param gracePeriod how long nothing expires, from the restore on
 * @param minShardCount for shards that neither the backup nor the offline directory knows
 * @param isRehearsal whether the old cluster may be running
 */
public record RestoreOptions(
    long untilMillis, Duration gracePeriod, int minShardCount, boolean isRehearsal) {
  public static final RestoreOptions DEFAULT =
      new RestoreOptions(Long.MAX_VALUE, Duration.ofDays(7), 1, false);

  public RestoreOptions {
    Limits.requireRange(
        "the grace period in ms", gracePeriod.toMillis(), 0, Limits.MAX_DURATION_MILLIS);
    Limits.requireRange("shard count", minShardCount, 1, Limits.MAX_SHARD_COUNT);
  }
}
