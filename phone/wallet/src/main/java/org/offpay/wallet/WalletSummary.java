package org.offpay.wallet;

import java.util.List;
import org.offpay.protocol.Allowance;

/**
 * What a wallet knows offline. Amounts are minor units.
 *
 * @param timeMillis the wallet's estimate of the bank's time
 * @param allowances in order of expiry
 * @param payerLimit the most unsettled money that the wallet accepts from one payer
 * @param expiryMarginMillis how long after an upload deadline the bank enforces it
 */
public record WalletSummary(
    long timeMillis,
    List<AllowanceRecord> allowances,
    Totals sent,
    Totals received,
    long payerLimit,
    long expiryMarginMillis) {
  /**
   * Sums of payment amounts by state. Pending is unconfirmed plus accepted.
   *
   * @param declined stays in the payer's escrow, and returns with it
   * @param refunded the part of {@code settled} that has been returned
   * @param refundDue the part of {@code settled} that the payee declined and has yet to return
   */
  public record Totals(
      long pending, long settled, long rejected, long declined, long refunded, long refundDue) {
    /** Creates totals without declines or refunds. */
    public Totals(long pending, long settled, long rejected) {
      this(pending, settled, rejected, 0, 0, 0);
    }
  }

  /** Returns when the unspent amount returns to the balance, unless the bank delays its expiry. */
  public long computeReturnMillis(Allowance allowance) {
    return allowance.uploadDeadlineMillis() + expiryMarginMillis;
  }

  /** Returns the most that one payment can be now. */
  public long computeMaxPaymentAmount() {
    return allowances.stream()
        .filter(allowance -> allowance.isUsableAt(timeMillis))
        .mapToLong(AllowanceRecord::getMaxNextAmount)
        .max()
        .orElse(0);
  }

  /** Returns the sum that this phone can still pay offline. */
  public long computeSpendableAmount() {
    return allowances.stream()
        .filter(allowance -> allowance.isUsableAt(timeMillis))
        .mapToLong(AllowanceRecord::getRemainingAmount)
        .sum();
  }
}
