package org.offpay.api.wallet;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.offpay.protocol.PaymentId;

/** A refund that has been paid. */
public record RefundResult(
    PaymentId paymentId,
    long amount,
    @JsonPropertyDescription("All refunds of the payment, including this one.") long refundedTotal,
    long timeMillis) {}
