package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;

/** Asks for one enrolment code for each of several wallets. */
public record EnrolmentCodeBatch(
    @JsonPropertyDescription("The external references of the wallets' registrations.")
        List<String> walletReferences,
    @JsonPropertyDescription("One day by default, at most 30 days.")
        @Nullable Long lifetimeMillis) {
  public EnrolmentCodeBatch {
    Validation.checkBatch("wallet_references", walletReferences);
    for (int index = 0; index < walletReferences.size(); index++) {
      Validation.checkReference("wallet_references[" + index + "]", walletReferences.get(index));
    }
    EnrolmentCodeRequest.checkLifetime(lifetimeMillis);
  }
}
