package org.offpay.ledger.api.command;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.HeldTransaction;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Approves or rejects a {@link HeldTransaction}. An approved one is applied by its next attempt.
 */
public record DecideApproval(
    WalletId wallet, String externalReference, boolean approves, Attribution attribution)
    implements Command<DecideApproval.Result> {
  public DecideApproval {
    Limits.requirePresent("wallet", wallet);
    Limits.requireText("external_reference", externalReference);
    Limits.requireText("actor", Limits.requirePresent("attribution", attribution).actor());
  }

  /**
   * What became of the transaction.
   *
   * @param approved the transaction to send; null if it has its answer
   */
  public record Result(@Nullable HeldTransaction approved, boolean isApplied) {}

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V6;
  }
}
