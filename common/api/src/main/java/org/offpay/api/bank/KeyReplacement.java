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
  private static final long VERSION_EPOCH_SECONDS = 1_767_225_600;
  private static final int VERSION_MARGIN = 1_000;

  /**
   * Returns a key version above all that a restore at {@code timeMillis} can have lost. It counts
   * the seconds since 2026, because a counter would be restored along with the ledger.
   */
  public static int computeVersionFloor(long timeMillis) {
    long seconds = timeMillis / 1_000 - VERSION_EPOCH_SECONDS;
    return (int) Math.min(Math.max(seconds, VERSION_MARGIN), Integer.MAX_VALUE - VERSION_MARGIN);
  }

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
