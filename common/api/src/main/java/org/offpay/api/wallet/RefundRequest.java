package org.offpay.api.wallet;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.WalletId;

/** Returns {@code amount} of a settled payment from its payee to its payer. */
public record RefundRequest(
    WalletId payer,
    long serial,
    PaymentId paymentId,
    long amount,
    @JsonPropertyDescription("The idempotency key. If absent, request_sequence takes its role.")
        @Nullable RefundId refundId,
    @JsonPropertyDescription(
            "Whether it was paid before a restore. It then stays open until it can be paid again.")
        @Nullable Boolean repeated) {
  @JsonCreator
  public RefundRequest {
    Validation.require("payer", payer);
    Protocol.requireRange("serial", serial, 0, Validation.MAX_AMOUNT);
    Validation.require("payment_id", paymentId);
    Validation.checkAmount("amount", amount);
  }

  public RefundRequest(
      WalletId payer, long serial, PaymentId paymentId, long amount, @Nullable RefundId refundId) {
    this(payer, serial, paymentId, amount, refundId, null);
  }

  public RefundRequest(WalletId payer, long serial, PaymentId paymentId, long amount) {
    this(payer, serial, paymentId, amount, null);
  }

  public static RefundRequest of(Payment payment, long amount) {
    return new RefundRequest(payment.payer(), payment.serial(), payment.computeId(), amount);
  }

  public RefundRequest withId(RefundId id) {
    return new RefundRequest(payer, serial, paymentId, amount, id);
  }

  public RefundRequest markRepeated() {
    return new RefundRequest(payer, serial, paymentId, amount, refundId, true);
  }
}
