package org.offpay.ledger.api.command;

import org.jspecify.annotations.Nullable;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.ClaimState;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.Payment;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.SignedPayment;

/**
 * Hands the payer's shard a payment with a signature of the bank from before a restore. The gateway
 * has verified both signatures. The shard decides the payment if its allowance has survived, and
 * records a claim if the bank owes it otherwise.
 *
 * @param formerOutcome of the old cluster's verdict: a receipt, a conflict or an overspend; null
 *     without one
 * @param allowance the signed terms; required without {@code formerOutcome}
 * @param isPayeeKnown whether a receipt names the payee, or the payee's wallet exists
 */
public record FileClaim(
    byte[] signedPayment,
    @Nullable Outcome formerOutcome,
    @Nullable AllowanceTerms allowance,
    boolean isPayeeKnown,
    int signingKeyId)
    implements Command<ClaimState> {
  public FileClaim {
    Limits.requireLength("signed_payment", signedPayment, PaymentLayout.SIGNED_LENGTH);
    Limits.requireAmount("amount", SignedPayment.decode(signedPayment).payment().amount());
    Limits.requireRange("signing_key_id", signingKeyId, 0, 0xFFFF);
    if (formerOutcome == null) {
      Limits.requirePresent("allowance", allowance);
    }
    if (allowance != null) {
      Limits.requirePresent("the allowance's wallet", allowance.wallet());
      Limits.requireLength("allowance_id", allowance.allowanceId(), Limits.ALLOWANCE_ID_LENGTH);
      Limits.requireLength("payer_key", allowance.payerKey(), Limits.PUBLIC_KEY_LENGTH);
    }
  }

  public Payment decodePayment() {
    return SignedPayment.decode(signedPayment).payment();
  }

  @Override
  public int getRequiredFormat() {
    return EntryFormat.V4;
  }
}
