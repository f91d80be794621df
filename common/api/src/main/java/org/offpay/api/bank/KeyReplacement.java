package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.Protocol;
import org.offpay.protocol.WalletKey;

/** Replaces a wallet's key and invalidates its enrolment codes. Issued allowances still settle. */
public record KeyReplacement(
    int expectedKeyVersion,
    @JsonPropertyDescription("Absent to remove the key.") @Nullable WalletKey publicKey,
    @JsonPropertyDescription("Distinguishes this request from an equal one that was refused.")
        @Nullable String externalReference) {
  public KeyReplacement(int expectedKeyVersion, @Nullable WalletKey publicKey) {
    this(expectedKeyVersion, publicKey, null);
  }

  public KeyReplacement {
    Protocol.requireRange("expected_key_version", expectedKeyVersion, 0, Integer.MAX_VALUE - 1);
    Validation.checkKey("public_key", publicKey);
    if (externalReference != null) {
      Validation.checkReference("external_reference", externalReference);
    }
  }
}
