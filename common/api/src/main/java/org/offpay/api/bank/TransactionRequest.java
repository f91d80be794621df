package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;
import org.offpay.protocol.WalletId;

/** A deposit or withdrawal, applied once per wallet and {@code externalReference}. */
public record TransactionRequest(
    @Nullable WalletId wallet,
    @JsonPropertyDescription("Instead of wallet: the external reference of its registration.")
        @Nullable String walletReference,
    long amount,
    @JsonPropertyDescription("The idempotency key, unique within the wallet.")
        String externalReference) {
  public TransactionRequest {
    Validation.checkWalletName("wallet", wallet, walletReference);
    Validation.checkAmount("amount", amount);
    Validation.checkReference("external_reference", externalReference);
  }

  public static TransactionRequest of(WalletId wallet, long amount, String externalReference) {
    return new TransactionRequest(wallet, null, amount, externalReference);
  }
}
