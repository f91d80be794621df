package org.offpay.api.bank;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.offpay.protocol.WalletId;

/** An operation of the bank that has been applied to a wallet. */
public record Transaction(
    WalletId wallet,
    String externalReference,
    TransactionType type,
    @JsonPropertyDescription("0 for a status change or an amendment.") long amount,
    long timeMillis,
    @JsonPropertyDescription("Whether an earlier attempt had applied it.") boolean repeated) {
  /** The kind of operation. */
  public enum TransactionType {
    DEPOSIT,
    WITHDRAWAL,
    ACTIVATION,
    BLOCK,
    FREEZE,
    TRANSFER,
    CHARGEBACK,
    AMENDMENT
  }
}
