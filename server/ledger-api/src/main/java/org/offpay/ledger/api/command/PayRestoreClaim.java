package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RestoreClaim;
import org.offpay.protocol.WalletId;

/** Release 0.5.0's {@link PayClaim}. */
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
