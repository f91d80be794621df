package org.offpay.api.claim;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.OpenWriteType;
import org.offpay.protocol.WalletId;

/** A write that got {@code write_open}, because a restore may have lost what it depends on. */
public record OpenWriteDetails(
    String id,
    OpenWriteType type,
    @JsonPropertyDescription("The payer, for a claim or a compensation.") @Nullable WalletId wallet,
    @JsonPropertyDescription("Instead of wallet, if that is not registered.")
        @Nullable String walletReference,
    @JsonPropertyDescription("Of a refund, compensation, transfer or chargeback.")
        @Nullable WalletId recipient,
    @JsonPropertyDescription("Instead of recipient, if a transfer names it so.")
        @Nullable String recipientReference,
    @JsonPropertyDescription(
            "The external reference, refund id, payment id, device or key version.")
        String reference,
    long amount,
    long openedAtMillis,
    State state,
    @JsonPropertyDescription("Why its latest attempt was not applied.") String cause) {

  /** Only open and held writes are listed. A held one needs the operator's approval. */
  public enum State {
    OPEN,
    HELD,
    APPLIED,
    REFUSED,
    CANCELLED
  }

  /**
   * Returns {@code text} in lower case, if it is the id of an open write: its shard, then a digest.
   */
  public static String parseId(String text) {
    Validation.check(
        text.matches("\\p{XDigit}{36}"), "expected an id of 36 hexadecimal digits", text);
    return text.toLowerCase(Locale.ROOT);
  }
}
