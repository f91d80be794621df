package org.offpay.wallet;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.Payment;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentRequest;

/**
 * A payee's decision on a payment, and the acknowledgement to send to the payer.
 *
 * @param verdict the bank's verdict on an accepted payment, if the wallet already holds it
 * @param superseded whether the wallet has since shown another request of the same amount
 */
public record Acceptance(
    Payment payment,
    Acknowledgement acknowledgement,
    @Nullable Verdict verdict,
    boolean superseded) {
  /** Returns the status for the payer. The payee's screen uses {@link #evaluateSale}. */
  public AcceptanceStatus getStatus() {
    return acknowledgement.status();
  }

  /** Returns whether the reply pays the latest request for {@code saleAmount}, or why not. */
  public SaleResult evaluateSale(long saleAmount) {
    return evaluateSale(saleAmount, !superseded);
  }

  /** Returns whether the reply pays {@code sale}, or why not. Several sales may be open. */
  public SaleResult evaluateSale(PaymentRequest sale) {
    return evaluateSale(
        sale.terms().amount(), sale.terms().requestId().equals(payment.requestId()));
  }

  private SaleResult evaluateSale(long saleAmount, boolean isSameRequest) {
    if (!getStatus().isAccepted()) {
      return SaleResult.DECLINED;
    }
    if (verdict != null && !verdict.isReceipt()) {
      return SaleResult.REFUSED_BY_BANK;
    }
    if (getStatus() == AcceptanceStatus.ALREADY_ACCEPTED) {
      return SaleResult.REPEATED_REPLY;
    }
    if (payment.amount() != saleAmount) {
      return SaleResult.AMOUNT_MISMATCH;
    }
    return isSameRequest ? SaleResult.PAID : SaleResult.OTHER_REQUEST;
  }
}
