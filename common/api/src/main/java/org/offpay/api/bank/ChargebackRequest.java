package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.WalletId;

/** A refund that the bank starts, applied once per payee and {@code externalReference}. */
public record ChargebackRequest(
    WalletId payee,
    WalletId payer,
    long serial,
    PaymentId paymentId,
    @JsonPropertyDescription(
            "With the payment's refunds and other chargebacks, at most its amount.")
        long amount,
    @JsonPropertyDescription("The idempotency key, unique within the payee's wallet.")
        String externalReference,
    @JsonPropertyDescription("Up to 140 characters, which both wallets' statements show.")
        @Nullable String narrative) {
  public ChargebackRequest {
    Validation.require("payee", payee);
    Validation.require("payer", payer);
    Protocol.requireRange("serial", serial, 0, Validation.MAX_AMOUNT);
    Validation.require("payment_id", paymentId);
    Validation.checkAmount("amount", amount);
    Validation.checkReference("external_reference", externalReference);
    Validation.checkFreeText("narrative", narrative);
  }

  public static ChargebackRequest of(Payment payment, long amount, String externalReference) {
    return new ChargebackRequest(
        payment.payee().wallet(),
        payment.payer(),
        payment.serial(),
        payment.computeId(),
        amount,
        externalReference,
        null);
  }

  public ChargebackRequest withNarrative(@Nullable String newNarrative) {
    return new ChargebackRequest(
        payee, payer, serial, paymentId, amount, externalReference, newNarrative);
  }
}
