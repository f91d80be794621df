package org.offpay.ledger.api.query;

import java.util.List;

/** Reads how a shard allows for its latest restore. */
public record ReadRestoreStatus() implements Query<ReadRestoreStatus.Result> {
  /** No wallet obtains serials at this rate, and the floor stays below 2^53 until the year 2255. */
  public static final long MAX_SERIALS_PER_MILLISECOND = 1_000;

  /**
   * The status.
   *
   * @param serialFloor the restore skipped all feed positions below it; 0 without a restore
   * @param isRecovering whether a write may be the repetition of a lost one
   * @param versionFloorMillis the time from which new key versions derive; 0 outside the recovery
   *     period
   */
  public record Result(
      long serialFloor,
      boolean isRecovering,
      long recoveryEndMillis,
      long versionFloorMillis,
      List<SuspendedConsumer> consumers) {
    public long computeRestoredAtMillis() {
      return serialFloor / MAX_SERIALS_PER_MILLISECOND;
    }
  }

  /** A feed consumer that may hold events which the restore with {@code serialFloor} lost. */
  public record SuspendedConsumer(String name, long serialFloor) {}
}
