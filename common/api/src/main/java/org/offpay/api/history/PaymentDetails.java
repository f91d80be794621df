package org.offpay.api.history;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;

/** A recorded payment. Its signed payment and verdict prove the outcome to anyone. */
public record PaymentDetails(
    PaymentId paymentId,
    Outcome outcome,
    WalletId payer,
    long serial,
    AllowanceId allowanceId,
    WalletId payee,
    long amount,
    long createdAtMillis,
    long decidedAtMillis,
    SignedPayment signedPayment,
    @JsonPropertyDescription("The bytes that an upload of the payment returns; absent in lists.")
        byte @Nullable [] verdict) {}
