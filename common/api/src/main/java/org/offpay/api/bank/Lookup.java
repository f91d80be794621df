package org.offpay.api.bank;

import org.offpay.api.Validation;

/** Asks for a wallet and for one of its transactions, both by external reference. */
public record Lookup(String walletReference, String transactionReference) {
  public Lookup {
    Validation.checkReference("wallet_reference", walletReference);
    Validation.checkReference("transaction_reference", transactionReference);
  }
}
