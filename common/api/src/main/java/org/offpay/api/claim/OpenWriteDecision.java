package org.offpay.api.claim;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;

/** Sends an open write again, or cancels it. */
public record OpenWriteDecision(
    String id,
    @JsonPropertyDescription("Whether to refuse the write for its cause instead.") boolean cancel,
    @JsonPropertyDescription("Whether to apply the write even if it is held.")
        @Nullable Boolean overrideHold) {
  public OpenWriteDecision {
    id = OpenWriteDetails.parseId(Validation.require("id", id));
  }
}
