package org.offpay.api.history;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import org.jspecify.annotations.Nullable;
import org.offpay.protocol.SignedPayment;
import org.offpay.protocol.WalletId;

/** A ledger event as one wallet sees it. All changes sum to the wallet's balance and escrow. */
public record StatementEntry(
    long timeMillis,
    EventType type,
    long amount,
    long balanceChange,
    long escrowChange,
    @Nullable WalletId counterparty,
    @JsonPropertyDescription(
            "The external reference, allowance id or payment id, according to the type.")
        String reference,
    @JsonPropertyDescription("The payer's serial, for a payment or an overspend.")
        @Nullable Long serial) {
  public static StatementEntry of(WalletId wallet, LedgerEvent event) {
    SignedPayment signedPayment = event.signedPayment();
    return new StatementEntry(
        event.timeMillis(),
        event.type(),
        event.amount(),
        event.computeBalanceChange(wallet),
        event.computeEscrowChange(wallet),
        wallet.equals(event.wallet()) ? event.recipient() : event.wallet(),
        event.reference(),
        signedPayment == null ? null : signedPayment.payment().serial());
  }
}
