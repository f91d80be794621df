package org.offpay.api.wallet;

import org.offpay.api.Validation;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.WalletId;

/** Names a settled payment that the calling device has declined, and may not refund. */
public record DeclineRequest(WalletId payer, long serial, PaymentId paymentId) {
  public DeclineRequest {
    Validation.require("payer", payer);
    Protocol.requireRange("serial", serial, 0, Validation.MAX_AMOUNT);
    Validation.require("payment_id", paymentId);
  }

  public static DeclineRequest of(Payment payment) {
    return new DeclineRequest(payment.payer(), payment.serial(), payment.computeId());
  }
}
