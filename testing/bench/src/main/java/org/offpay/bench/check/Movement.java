package org.offpay.bench.check;

/**
 * A change to one wallet that takes effect at some instant in an interval.
 *
 * @param latestMicros NEVER if the change may not have happened at all
 */
public record Movement(
    int wallet, long balanceChange, long escrowChange, long earliestMicros, long latestMicros) {

  /** Returns a deposit that precedes every read. */
  public static Movement ofDeposit(int wallet, long amount) {
    return new Movement(wallet, amount, 0, Long.MIN_VALUE, Long.MIN_VALUE);
  }

  public boolean isDeposit() {
    return latestMicros == Long.MIN_VALUE;
  }
}
