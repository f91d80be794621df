package org.offpay.cli.bank;

import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.LookupResult;
import org.offpay.api.bank.Transaction;

/**
 * What importing one row did, or would do.
 *
 * @param balanceChange negative for a payout; 0 if an earlier run applied the row
 */
record RowOutcome(boolean isNewWallet, long balanceChange, @Nullable Problem refusal) {
  static final RowOutcome UNCHANGED = new RowOutcome(false, 0, null);

  static RowOutcome ofRefusal(ErrorCode code, String detail) {
    return new RowOutcome(false, 0, Problem.of(code, detail));
  }

  /** Predicts a deposit or payout from what is stored under its reference. */
  static RowOutcome predictTransaction(
      BankSession bank, BatchItem<LookupResult> lookup, long balanceChange) {
    if (lookup.problem() != null) {
      return new RowOutcome(false, 0, lookup.problem());
    }
    Transaction stored = lookup.requireResult().transaction();
    if (stored == null) {
      return new RowOutcome(false, balanceChange, null);
    }
    if (getBalanceChange(stored) == balanceChange) {
      return UNCHANGED;
    }
    return ofRefusal(
        ErrorCode.REFERENCE_CONFLICT,
        "the reference '%s' was already used for a %s of %s"
            .formatted(
                stored.externalReference(),
                ApiJson.formatEnum(stored.type()),
                bank.formatAmount(stored.amount())));
  }

  /**
   * Returns this prediction with the bank's answer to the row's deposit or payout. The answer's
   * {@code repeated} is also true if a failover repeated this run's request, so it is not used.
   */
  RowOutcome withAnswer(BatchItem<Transaction> answer) {
    Transaction applied = answer.result();
    return new RowOutcome(
        isNewWallet,
        applied == null || equals(UNCHANGED) ? 0 : getBalanceChange(applied),
        answer.problem());
  }

  private static long getBalanceChange(Transaction transaction) {
    return transaction.type() == Transaction.TransactionType.WITHDRAWAL
        ? -transaction.amount()
        : transaction.amount();
  }
}
