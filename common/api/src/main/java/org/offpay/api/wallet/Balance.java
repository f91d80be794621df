package org.offpay.api.wallet;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.WalletId;

/** A wallet's money. */
public record Balance(
    WalletId wallet,
    @JsonPropertyDescription("Available for allowances and withdrawals.") long balance,
    @JsonPropertyDescription("Unspent money in allowances.") long escrow,
    @JsonPropertyDescription("Whether the balance may lack credits held by an unreachable shard.")
        boolean lowerBound,
    @JsonPropertyDescription("The sequence of the wallet's latest signed write; 0 for none.")
        long requestSequence,
    long bankTimeMillis,
    @JsonPropertyDescription(
            "True if a payment to the wallet's own address may exceed max_payment_amount.")
        @Nullable Boolean mayUnload,
    @JsonPropertyDescription("True while the wallet is frozen, and otherwise absent.")
        @Nullable Boolean frozen) {
  @JsonCreator
  public Balance {}

  public Balance(
      WalletId wallet,
      long balance,
      long escrow,
      boolean lowerBound,
      long requestSequence,
      long bankTimeMillis,
      @Nullable Boolean mayUnload) {
    this(wallet, balance, escrow, lowerBound, requestSequence, bankTimeMillis, mayUnload, null);
  }

  public Balance(
      WalletId wallet,
      long balance,
      long escrow,
      boolean lowerBound,
      long requestSequence,
      long bankTimeMillis) {
    this(wallet, balance, escrow, lowerBound, requestSequence, bankTimeMillis, null);
  }
}
