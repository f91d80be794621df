package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;

/**
 * Sets a wallet's status once per {@code externalReference}, so a replay undoes no later change.
 */
public record StatusChange(
    AccountStatus status,
    String externalReference,
    @JsonPropertyDescription(
            "Orders it after a restore: the time_millis of its first answer, or 0 if it is new.")
        @Nullable Long appliedAtMillis) {
  @JsonCreator
  public StatusChange {
    Validation.require("status", status);
    Validation.checkReference("external_reference", externalReference);
    if (appliedAtMillis != null) {
      Protocol.requireRange("applied_at_millis", appliedAtMillis, 0, Validation.MAX_AMOUNT);
    }
  }

  public StatusChange(AccountStatus status, String externalReference) {
    this(status, externalReference, null);
  }
}
