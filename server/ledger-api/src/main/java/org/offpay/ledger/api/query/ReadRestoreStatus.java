package org.offpay.ledger.api.query;

import java.util.List;

/** Reads how a shard allows for its latest restore. */
public record ReadRestoreStatus() implements Query<ReadRestoreStatus.Result> {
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
      List<SuspendedConsumer> consumers) {}

  /** A feed consumer that may hold events which the restore with {@code serialFloor} lost. */
  public record SuspendedConsumer(String name, long serialFloor) {}
}
