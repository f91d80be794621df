package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;

/** Stops or allows a wallet's new sales, once per {@code externalReference}. */
public record SalesBlockChange(
    boolean blocked,
    String externalReference,
    @JsonPropertyDescription("Orders it after a restore: the time_millis of its first answer.")
        @Nullable Long appliedAtMillis) {
  public SalesBlockChange {
    Validation.checkReference("external_reference", externalReference);
    if (appliedAtMillis != null) {
      Protocol.requireRange("applied_at_millis", appliedAtMillis, 0, Validation.MAX_AMOUNT);
    }
  }
}
