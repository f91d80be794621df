package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.WalletId;

/** Moves money between two balances, once per debited wallet and {@code externalReference}. */
public record TransferRequest(
    @JsonPropertyDescription("The debited wallet.") @Nullable WalletId wallet,
    @JsonPropertyDescription("Instead of wallet: the external reference of its registration.")
        @Nullable String walletReference,
    @Nullable WalletId recipient,
    @JsonPropertyDescription("Instead of recipient: the external reference of its registration.")
        @Nullable String recipientReference,
    long amount,
    @JsonPropertyDescription("The idempotency key, unique within the debited wallet.")
        String externalReference,
    @JsonPropertyDescription("Up to 140 characters, which both wallets' statements show.")
        @Nullable String narrative) {
  public TransferRequest {
    Validation.checkWalletName("wallet", wallet, walletReference);
    Validation.checkWalletName("recipient", recipient, recipientReference);
    Validation.checkAmount("amount", amount);
    Validation.checkReference("external_reference", externalReference);
    Validation.checkFreeText("narrative", narrative);
  }

  public static TransferRequest of(
      WalletId wallet, WalletId recipient, long amount, String externalReference) {
    return new TransferRequest(wallet, null, recipient, null, amount, externalReference, null);
  }

  public TransferRequest withNarrative(@Nullable String newNarrative) {
    return new TransferRequest(
        wallet,
        walletReference,
        recipient,
        recipientReference,
        amount,
        externalReference,
        newNarrative);
  }
}
