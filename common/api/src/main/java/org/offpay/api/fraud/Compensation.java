package org.offpay.api.fraud;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;

/** Money paid from the guarantee wallet to the payee of a rejected payment. */
public record Compensation(
    PaymentId paymentId,
    WalletId payee,
    @JsonPropertyDescription("As much of the payment as the caps allowed.") long amount,
    long timeMillis,
    @JsonPropertyDescription("Whether an earlier attempt had paid it.") boolean repeated) {}
