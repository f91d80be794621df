package org.offpay.ledger.api.command;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.ExternalTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * The bank's order to move money out of a wallet and into another, as its sender gave it.
 *
 * @param recipient null if the order names it by {@code recipientReference}
 * @param sale the payment that a chargeback returns to {@code recipient}; null for a transfer
 * @param narrative empty if none was given
 */
public record TransferInstruction(
    String externalReference,
    long amount,
    @Nullable WalletId recipient,
    @Nullable String recipientReference,
    @Nullable DisputedSale sale,
    String narrative,
    Attribution attribution) {

  /** A payment among those of its payer. */
  public record DisputedSale(long serial, byte[] paymentId) {
    public DisputedSale {
      Limits.requireLength("payment_id", paymentId, Limits.DIGEST_LENGTH);
    }
  }

  public TransferInstruction {
    Limits.requireText("external_reference", externalReference);
    Limits.requireAmount("amount", amount);
    if (recipientReference == null || sale != null) {
      Limits.requirePresent("recipient", recipient);
    } else {
      Limits.requireText("recipient_reference", recipientReference);
    }
    Limits.requireFreeText("narrative", narrative);
    Limits.requirePresent("attribution", attribution);
  }

  public ExternalTransaction.Kind getKind() {
    return sale == null ? ExternalTransaction.Kind.TRANSFER : ExternalTransaction.Kind.CHARGEBACK;
  }

  public TransferInstruction withRecipient(WalletId id) {
    return new TransferInstruction(
        externalReference, amount, id, null, sale, narrative, attribution);
  }
}
