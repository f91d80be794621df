package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * A refund that {@code signerKey} requested for {@code wallet}, with the expiry of that signature.
 */
public record RefundInstruction(
    WalletId wallet,
    byte[] signerKey,
    long expiresAtMillis,
    byte[] refundId,
    WalletId payer,
    long serial,
    byte[] paymentId,
    long amount) {
  public RefundInstruction {
    Limits.requirePresent("wallet", wallet);
    Limits.requireLength("signer_key", signerKey, Limits.PUBLIC_KEY_LENGTH);
    Limits.requireLength("refund_id", refundId, Limits.REFUND_ID_LENGTH);
    Limits.requirePresent("payer", payer);
    Limits.requireLength("payment_id", paymentId, Limits.DIGEST_LENGTH);
    Limits.requireAmount("amount", amount);
  }
}
