package org.offpay.radio;

import org.jspecify.annotations.Nullable;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.wallet.PaymentRecord;

/**
 * How a purchase ended.
 *
 * @param payment null exactly if the purchase has signed or repeated no payment
 * @param reply that of {@code payment}. Without an acknowledgement, show it as a QR code.
 * @param cause the wallet's refusal or failure, if any
 */
public record PurchaseResult(
    Status status,
    @Nullable PaymentRecord payment,
    @Nullable PaymentReply reply,
    @Nullable RuntimeException cause) {

  /** The first four have a payment. */
  public enum Status {
    PAID,
    /** The seller has now acknowledged an interrupted purchase, and nothing new was paid. */
    EARLIER_PAYMENT_CONFIRMED,
    DECLINED,
    /** The payment is signed and may settle. The next purchase from this seller repeats it. */
    UNCONFIRMED,
    SELLER_NOT_FOUND,
    /** Until the timeout, another buyer held the request, or strangers flooded the seller. */
    SELLER_BUSY,
    /** The request is paid, or no longer on the seller's screen. */
    SALE_CLOSED,
    /** The seller has set no amount, so the buyer must name one. */
    AMOUNT_REQUIRED,
    /** The buyer's amount differs from the seller's, or exceeds the bank's limit. */
    AMOUNT_REFUSED,
    CANCELLED,
    /** See {@code cause}. */
    WALLET_FAILED
  }
}
