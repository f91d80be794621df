package org.offpay.ledger.api.command;

import org.offpay.protocol.WalletId;

/**
 * A command that takes money from a wallet's balance. The home shard cannot see credits in other
 * shards' outboxes, so after {@code INSUFFICIENT_FUNDS} the caller sends {@code FlushOutbox} to the
 * other shards and then sends {@link #afterFlush()}.
 *
 * @param <R> the type of its result
 */
public sealed interface Debit<R> extends Command<R> permits Withdraw, Compensate, WalletDebit {
  WalletId wallet();

  /** Returns the final attempt of this command. */
  default Debit<R> afterFlush() {
    return this;
  }
}
