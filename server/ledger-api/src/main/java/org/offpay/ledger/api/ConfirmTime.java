package org.offpay.ledger.api;

/**
 * Makes a shard accept its leader's wall clock, however far ahead of the confirmed time it is.
 *
 * @param approximateMillis the present time according to the operator, which that clock must match
 */
public record ConfirmTime(long approximateMillis) implements ShardRequest<ConfirmTime.Result> {
  /** The shard's confirmed time after and before the request. */
  public record Result(long confirmedMillis, long previousMillis) {}

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V4;
  }
}
