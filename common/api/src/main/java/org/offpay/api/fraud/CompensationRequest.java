package org.offpay.api.fraud;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.SignedPayment;

/** Claims a payment that was rejected as a serial conflict or an overspend. */
public record CompensationRequest(
    SignedPayment signedPayment,
    @JsonPropertyDescription(
            "Names this claim. After a refusal, claim again under a new reference.")
        @Nullable String externalReference,
    @JsonPropertyDescription(
            "Pays no more. After a restore, the amount of the compensation that is repeated.")
        @Nullable Long maxAmount) {
  public CompensationRequest {
    Validation.require("signed_payment", signedPayment);
    if (maxAmount != null) {
      Validation.checkAmount("max_amount", maxAmount);
    }
    if (externalReference != null) {
      Validation.checkReference("external_reference", externalReference);
    }
  }
}
