package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Executes {@code payout} unless the claim with this {@code reference}, which may be empty, was
 * refused.
 */
public record CompensateClaim(Compensate payout, String reference)
    implements Debit<Compensate.Result> {
  public CompensateClaim {
    Limits.requirePresent("payout", payout);
    Limits.requirePresent("reference", reference);
  }

  @Override
  public WalletId wallet() {
    return payout.wallet();
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V3;
  }
}
