package org.offpay.wallet;

import java.util.List;

/**
 * What a wallet knows offline. Amounts are minor units.
 *
 * @param timeMillis the wallet's estimate of the bank's time
 * @param allowances in order of expiry
 * @param payerLimit the most unsettled money that the wallet accepts from one payer
 */
public record WalletSummary(
    long timeMillis,
    List<AllowanceRecord> allowances,
    Totals sent,
    Totals received,
    long payerLimit) {
  /** Sums of payment amounts by state. Pending is unconfirmed plus accepted. */
  public record Totals(long pending, long settled, long rejected) {}

  /** Returns the sum that this phone can still pay offline. */
  public long computeSpendableAmount() {
    return allowances.stream()
        .filter(allowance -> allowance.isUsableAt(timeMillis))
        .mapToLong(AllowanceRecord::getRemainingAmount)
        .sum();
  }
}
