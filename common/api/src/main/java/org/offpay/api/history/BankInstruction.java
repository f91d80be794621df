package org.offpay.api.history;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;

/** Who in the bank caused an event, and the text that they gave. */
public record BankInstruction(
    @JsonPropertyDescription("The name in the certificate that sent it.") String actor,
    @Nullable String reason,
    @JsonPropertyDescription("Of a transfer or a chargeback.") @Nullable String narrative,
    @JsonPropertyDescription("Marks a refund as a chargeback, and is its external reference.")
        @Nullable String chargebackReference,
    @JsonPropertyDescription("The second person, if the amount needed one.")
        @Nullable String approver) {}
