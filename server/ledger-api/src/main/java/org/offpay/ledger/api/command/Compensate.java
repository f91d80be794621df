package org.offpay.ledger.api.command;

import org.offpay.ledger.api.Limits;
import org.offpay.protocol.WalletId;

/**
 * Pays the payee of a double-spent or overspent payment from the guarantee wallet, {@code wallet},
 * once per payment. It pays as much of {@code amount} as both caps still allow. The gateway has
 * verified the payment and its rejection.
 */
public record Compensate(
    WalletId wallet,
    byte[] paymentId,
    byte[] allowanceId,
    WalletId payee,
    long amount,
    long allowanceCap,
    long payeeCap)
    implements Debit<Compensate.Result> {
  public Compensate {
    Limits.requirePresent("wallet", wallet);
    Limits.requireLength("payment_id", paymentId, Limits.DIGEST_LENGTH);
    Limits.requireLength("allowance_id", allowanceId, Limits.ALLOWANCE_ID_LENGTH);
    Limits.requireShard("the payee's shard", Limits.requirePresent("payee", payee).shard());
    Limits.requireAmount("amount", amount);
    Limits.requireRange("allowance_cap", allowanceCap, 0, Limits.MAX_AMOUNT);
    Limits.requireRange("payee_cap", payeeCap, 0, Limits.MAX_AMOUNT);
  }

  /** The amount paid, its time, and whether an earlier request paid it. */
  public record Result(long amount, long timeMillis, boolean repeated) {}
}
