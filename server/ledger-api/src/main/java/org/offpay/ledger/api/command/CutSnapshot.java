package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Done;

/**
 * Makes a shard cut its state for {@code epoch} unless it already has. A new snapshot takes an
 * epoch above the {@code snapshotEpoch} of every shard.
 */
public record CutSnapshot(long epoch) implements EpochCommand<Done> {
  /** From entry format 5 on, a shard ignores a higher epoch, and forgets one that it has stored. */
  public static final long MAX_EPOCH = (1L << 53) - 1;

  /** In the year 2248. */
  private static final long MAX_TIME_MILLIS = 1L << 43;

  /**
   * Returns whether a node accepts this command at {@code nowMillis}. The limit rises with time, so
   * no client can use up the epochs.
   */
  public boolean isWithinLimit(long nowMillis) {
    return epoch <= MAX_EPOCH - MAX_TIME_MILLIS + nowMillis;
  }
}
