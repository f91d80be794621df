package org.offpay.ledger.api.command;

import org.offpay.protocol.WalletId;

/**
 * A command that takes money from a wallet's balance. It cannot spend credits that are still in an
 * outbox, so after {@code INSUFFICIENT_FUNDS} the caller sends {@code FlushOutbox} to every shard,
 * the home shard included, and then sends {@link #afterFlush()}.
 *
 * @param <R> the type of its result
 */
public sealed interface Debit<R> extends Command<R>
    permits Withdraw,
        TransferFunds,
        ChargeBack,
        Compensate,
        CompensateClaim,
        WalletDebit,
        IssueCappedAllowance,
        RefundById,
        PayRestoreClaim,
        PayClaim,
        PayCompensatedClaim {
  WalletId wallet();

  /** Returns the final attempt of this command. */
  default Debit<R> afterFlush() {
    return this;
  }
}
