package org.offpay.ledger.api.command;

import org.offpay.ledger.api.ClaimState;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Moves the amount of a claim from the balance of its payer, {@code wallet}, to its payee, once.
 *
 * @param coversShortfall whether the bank first deposits what the payer lacks or does not owe
 * @param overridesHold whether to pay a claim without a receipt during the grace period
 */
public record PayClaim(
    WalletId wallet, long serial, byte[] paymentId, boolean coversShortfall, boolean overridesHold)
    implements Debit<ClaimState> {
  public PayClaim {
    Limits.requirePresent("wallet", wallet);
    Limits.requireLength("payment_id", paymentId, Limits.DIGEST_LENGTH);
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V4;
  }
}
