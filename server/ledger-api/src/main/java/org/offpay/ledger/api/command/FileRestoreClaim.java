package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RestoreClaim;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.SignedPayment;

/**
 * Release 0.5.0's {@link FileClaim}. Records a claim on the payer's shard, once per payment. The
 * gateway has verified the payer's signature, and the bank's on a receipt or on the allowance.
 *
 * @param allowanceCeiling caps the claims under the allowance; unused if {@code hasReceipt}
 */
public record FileRestoreClaim(byte[] signedPayment, boolean hasReceipt, long allowanceCeiling)
    implements Command<RestoreClaim> {
  public FileRestoreClaim {
    Limits.requireLength("signed_payment", signedPayment, PaymentLayout.SIGNED_LENGTH);
    Limits.requireAmount("amount", SignedPayment.decode(signedPayment).payment().amount());
    Limits.requireRange("allowance_ceiling", allowanceCeiling, 0, Limits.MAX_AMOUNT);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V3;
  }
}
