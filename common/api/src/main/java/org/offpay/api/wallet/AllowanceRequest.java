package org.offpay.api.wallet;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.WalletKey;

/** The terms that a wallet asks for. The policy supplies those that are null. */
public record AllowanceRequest(
    @JsonPropertyDescription("The amount to move from balance to escrow.") long ceiling,
    @Nullable Integer serialCount,
    @JsonPropertyDescription("From issue to expiry.") @Nullable Long lifetimeMillis,
    @JsonPropertyDescription("From expiry to the upload deadline.") @Nullable Long graceMillis,
    @JsonPropertyDescription("The key that signs the payments; by default the wallet's key.")
        @Nullable WalletKey payerKey) {
  public AllowanceRequest {
    Validation.checkAmount("ceiling", ceiling);
    Validation.checkKey("payer_key", payerKey);
  }

  /** Returns a request for the policy's default terms. */
  public static AllowanceRequest of(long ceiling) {
    return new AllowanceRequest(ceiling, null, null, null, null);
  }
}
