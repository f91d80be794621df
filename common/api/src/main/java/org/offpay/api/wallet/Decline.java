package org.offpay.api.wallet;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;

/** A settled payment that a device says it has declined. The bank cannot verify that. */
public record Decline(
    WalletId payer,
    long serial,
    PaymentId paymentId,
    String deviceName,
    @JsonPropertyDescription("The payment's amount less its refunds.") long refundDue) {
  public RefundRequest createRefundRequest() {
    return new RefundRequest(payer, serial, paymentId, refundDue);
  }
}
