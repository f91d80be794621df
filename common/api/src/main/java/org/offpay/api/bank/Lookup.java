package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Validation;

/** Asks for a wallet and for one of its transactions, both by external reference. */
public record Lookup(
    String walletReference,
    String transactionReference,
    @JsonPropertyDescription(
            "If this would be refused, the item gets that refusal. It is not applied.")
        @Nullable Registration registration) {
  public Lookup(String walletReference, String transactionReference) {
    this(walletReference, transactionReference, null);
  }

  @JsonCreator
  public Lookup {
    Validation.checkReference("wallet_reference", walletReference);
    Validation.checkReference("transaction_reference", transactionReference);
  }
}
