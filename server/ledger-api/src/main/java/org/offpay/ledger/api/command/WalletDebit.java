package org.offpay.ledger.api.command;

/**
 * A debit that the wallet itself signed. The shard stores the latest one's reply, refusals
 * included, so a replay changes nothing. It stores {@code INSUFFICIENT_FUNDS} only once {@code
 * outboxesFlushed} is true.
 *
 * @param <R> the type of its result
 */
public sealed interface WalletDebit<R> extends Debit<R> permits IssueAllowance, Refund {
  VerifiedAuthorization authorization();

  boolean outboxesFlushed();
}
