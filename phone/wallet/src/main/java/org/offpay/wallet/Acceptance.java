package org.offpay.wallet;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Payment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.protocol.peer.Acknowledgement;

/**
 * A payee's decision on a payment, and the acknowledgement to send to the payer.
 *
 * @param verdict the bank's verdict on an accepted payment, if the wallet already holds it
 */
public record Acceptance(
    Payment payment, Acknowledgement acknowledgement, @Nullable Verdict verdict) {
  /** Returns the status for the payer. The payee's screen uses {@link #evaluateSale}. */
  public AcceptanceStatus getStatus() {
    return acknowledgement.status();
  }

  /** Returns whether the reply pays for a sale of {@code saleAmount} minor units, or why not. */
  public SaleResult evaluateSale(long saleAmount) {
    if (!getStatus().isAccepted()) {
      return SaleResult.DECLINED;
    }
    if (verdict != null && !verdict.isReceipt()) {
      return SaleResult.REFUSED_BY_BANK;
    }
    if (getStatus() == AcceptanceStatus.ALREADY_ACCEPTED) {
      return SaleResult.REPEATED_REPLY;
    }
    return payment.amount() == saleAmount ? SaleResult.PAID : SaleResult.AMOUNT_MISMATCH;
  }
}
