package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Returns part of a payment from its payee, {@code wallet}, to its payer. The gateway has read from
 * the payer's shard that the payment settled with this payee and {@code paymentAmount}.
 */
public record Refund(
    WalletId wallet,
    VerifiedAuthorization authorization,
    byte[] paymentId,
    WalletId payer,
    long paymentAmount,
    long amount,
    boolean outboxesFlushed)
    implements WalletDebit<Refund.Result> {
  public Refund {
    Limits.requirePresent("wallet", wallet);
    Limits.requirePresent("authorization", authorization);
    Limits.requireLength("payment_id", paymentId, Limits.DIGEST_LENGTH);
    Limits.requireShard("the payer's shard", Limits.requirePresent("payer", payer).shard());
    Limits.requireAmount("payment_amount", paymentAmount);
    Limits.requireAmount("amount", amount);
  }

  @Override
  public Refund afterFlush() {
    return new Refund(wallet, authorization, paymentId, payer, paymentAmount, amount, true);
  }

  /** The sum of the payment's refunds including this one, and the time of this one. */
  public record Result(long refundedTotal, long timeMillis) {}
}
