package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;

/**
 * Makes the guarantee wallet's shard refuse any further compensation of a payment. The result is
 * the amount that it has paid.
 */
public record CloseCompensation(byte[] paymentId) implements Command<Long> {
  public CloseCompensation {
    Limits.requireLength("payment_id", paymentId, Limits.DIGEST_LENGTH);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V5;
  }
}
