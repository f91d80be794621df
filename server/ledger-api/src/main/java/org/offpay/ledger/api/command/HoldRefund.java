package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;

/**
 * Lists for the operator a lost refund that a revoked key has repeated. It moves no money, and
 * succeeds only if the refund has been paid.
 */
public record HoldRefund(RefundInstruction instruction) implements Command<Refund.Result> {
  public HoldRefund {
    Limits.requirePresent("instruction", instruction);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V4;
  }
}
