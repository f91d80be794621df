package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.SignedPayment;

/**
 * Precedes a compensation in a restored ledger. It makes sure that a payment under an allowance
 * from before the restore is never paid as a claim, or refuses. The gateway has verified the
 * payer's signature. The result is true if claims show the fraud, and false if the recorded
 * decisions must.
 */
public record ExcludePayment(byte[] signedPayment, int signingKeyId) implements Command<Boolean> {
  public ExcludePayment {
    Limits.requireLength("signed_payment", signedPayment, PaymentLayout.SIGNED_LENGTH);
    Limits.requireAmount("amount", SignedPayment.decode(signedPayment).payment().amount());
    Limits.requireRange("signing_key_id", signingKeyId, 0, 0xFFFF);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V4;
  }
}
