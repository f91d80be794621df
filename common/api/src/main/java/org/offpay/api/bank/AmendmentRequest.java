package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.api.policy.LimitProfile;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.WalletId;

/** Changes the fields that it has, once per wallet and {@code externalReference}. */
public record AmendmentRequest(
    @Nullable WalletId wallet,
    @JsonPropertyDescription("Instead of wallet: the external reference of its registration.")
        @Nullable String walletReference,
    String externalReference,
    @Nullable String displayName,
    @JsonPropertyDescription("The name of one of the policy's profiles, or default.")
        @Nullable String limitProfile,
    @JsonPropertyDescription("Orders it after a restore: the time_millis of its first answer.")
        @Nullable Long appliedAtMillis) {
  public AmendmentRequest {
    Validation.checkWalletName("wallet", wallet, walletReference);
    Validation.checkReference("external_reference", externalReference);
    if (displayName == null && limitProfile == null) {
      throw new IllegalArgumentException("display_name or limit_profile is required");
    }
    if (displayName != null) {
      Validation.checkReference("display_name", displayName);
      Registration.checkDisplayName(displayName);
    }
    if (limitProfile != null) {
      LimitProfile.checkName("limit_profile", limitProfile);
    }
    if (appliedAtMillis != null) {
      Protocol.requireRange("applied_at_millis", appliedAtMillis, 0, Validation.MAX_AMOUNT);
    }
  }

  /** Returns the request with which to repeat this one after a restore. */
  public AmendmentRequest withAppliedAtMillis(@Nullable Long timeMillis) {
    return new AmendmentRequest(
        wallet, walletReference, externalReference, displayName, limitProfile, timeMillis);
  }
}
