package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.DisplayNames;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.WalletKey;

/** A new wallet. One without {@code publicKey} gets its key when a phone enrols. */
public record Registration(
    @JsonPropertyDescription("The bank's unique name for the wallet, and the idempotency key.")
        String externalReference,
    @JsonPropertyDescription("The name that payers see; at most 128 bytes.")
        @Nullable String displayName,
    @Nullable WalletKey publicKey,
    @JsonPropertyDescription(
            "Keeps its id after a restore: the wallet of its first answer, or 0000000000000000 if it is new.")
        @Nullable WalletId formerWallet) {
  @JsonCreator
  public Registration {
    Validation.checkReference("external_reference", externalReference);
    Validation.checkKey("public_key", publicKey);
    if (displayName != null) {
      checkDisplayName(displayName);
    }
  }

  public Registration(
      String externalReference, @Nullable String displayName, @Nullable WalletKey publicKey) {
    this(externalReference, displayName, publicKey, null);
  }

  static void checkDisplayName(String displayName) {
    Validation.checkPrintable("display_name", displayName);
    DisplayNames.requireVisible("display_name", displayName);
    PayeeCertificate.requireValidName(displayName);
  }
}
