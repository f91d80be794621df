package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;

/** Closes a wallet for good. Send it again until the wallet is empty. */
public record ClosureRequest(
    @JsonPropertyDescription("That of the withdrawal which sweeps the balance.")
        String externalReference,
    @JsonPropertyDescription(
            "What to sweep instead of the balance. In a recovery period it is required, and a repetition names its former amount.")
        @Nullable Long amount) {
  public ClosureRequest {
    Validation.checkReference("external_reference", externalReference);
    if (amount != null) {
      Validation.checkAmount("amount", amount);
    }
  }
}
