package org.offpay.ledger.api.command;

import org.offpay.ledger.api.ClaimState;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Pays a claim whose receipt was filed after a compensation request. {@code guarantee} gets back
 * {@code compensatedAmount}, the result of {@link CloseCompensation}, and the payee gets the rest.
 */
public record PayCompensatedClaim(PayClaim payout, WalletId guarantee, long compensatedAmount)
    implements Debit<ClaimState> {
  public PayCompensatedClaim {
    Limits.requirePresent("payout", payout);
    Limits.requireShard(
        "the guarantee's shard", Limits.requirePresent("guarantee", guarantee).shard());
    Limits.requireRange("compensated_amount", compensatedAmount, 0, Limits.MAX_AMOUNT);
  }

  @Override
  public WalletId wallet() {
    return payout.wallet();
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V5;
  }
}
