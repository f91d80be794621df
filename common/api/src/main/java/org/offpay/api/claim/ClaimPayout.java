package org.offpay.api.claim;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.PaymentId;
import org.offpay.protocol.WalletId;

/** Pays a claim from its payer's balance, to which the restore has returned the money. */
public record ClaimPayout(
    WalletId payer,
    long serial,
    PaymentId paymentId,
    @JsonPropertyDescription(
            "Whether to deposit what the balance lacks, with the reference claim:PAYMENT_ID.")
        boolean coverShortfall,
    @JsonPropertyDescription("Whether to pay the claim before its held_until_millis.")
        @Nullable Boolean overrideHold) {
  public ClaimPayout {
    Validation.require("payer", payer);
    Validation.require("payment_id", paymentId);
  }
}
