package org.offpay.ledger.api.command;

import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Executes {@code payout} unless the claim with this {@code reference}, which may be empty, was
 * refused. {@code payer} and {@code serial} identify the decision that excludes the settlement of
 * the payment, so that the replay of a backup can order the payout after it.
 */
public record CompensateClaim(Compensate payout, String reference, WalletId payer, long serial)
    implements Debit<Compensate.Result> {
  public CompensateClaim {
    Limits.requirePresent("payout", payout);
    Limits.requirePresent("reference", reference);
    Limits.requirePresent("payer", payer);
    Limits.requireRange("serial", serial, 0, Long.MAX_VALUE);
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
