package org.offpay.api.claim;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;

/** A payment that cannot settle, because a restore lost its allowance or its decision. */
public record Claim(
    PaymentId paymentId,
    WalletId payer,
    long serial,
    WalletId payee,
    long amount,
    @JsonPropertyDescription(
            "Whether it had settled. Otherwise it was accepted under a lost allowance.")
        boolean hasReceipt,
    @JsonPropertyDescription("0 while it is an open write.") long filedAtMillis,
    @JsonPropertyDescription("Absent while the claim is open.") @Nullable Long paidAtMillis,
    @JsonPropertyDescription(
            "The part that the bank paid, because the payer lacked or did not owe it.")
        long coveredAmount,
    @Nullable ClaimStanding standing,
    @JsonPropertyDescription("Until then a claim with a receipt may take its place.")
        @Nullable Long heldUntilMillis,
    @Nullable SignedPayment signedPayment) {}
