package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Lists a payment for the owner of {@code wallet} to refund, because a device has declined it. It
 * moves no money. The gateway has checked that the payment settled to that device. The result is
 * the amount that is not yet refunded.
 */
public record RecordDecline(
    WalletId wallet,
    String deviceName,
    WalletId payer,
    long serial,
    byte[] paymentId,
    long paymentAmount)
    implements Command<Long> {
  public RecordDecline {
    Limits.requirePresent("wallet", wallet);
    Limits.requirePresent("device_name", deviceName);
    Limits.requirePresent("payer", payer);
    Limits.requireLength("payment_id", paymentId, Limits.DIGEST_LENGTH);
    Limits.requireAmount("payment_amount", paymentAmount);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V5;
  }
}
