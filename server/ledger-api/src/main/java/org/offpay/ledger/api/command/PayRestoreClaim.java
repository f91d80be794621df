package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RestoreClaim;
import org.offpay.protocol.WalletId;

/**
 * Moves the amount of a claim from the balance of its payer, {@code wallet}, to its payee, once.
 *
 * @param coversShortfall whether the bank first deposits what the balance lacks
 */
public record PayRestoreClaim(
    WalletId wallet, long serial, byte[] paymentId, boolean coversShortfall)
    implements Debit<RestoreClaim> {
  public PayRestoreClaim {
    Limits.requirePresent("wallet", wallet);
    Limits.requireLength("payment_id", paymentId, Limits.DIGEST_LENGTH);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V3;
  }
}
