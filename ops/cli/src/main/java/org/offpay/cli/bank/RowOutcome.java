package org.offpay.cli.bank;

import org.jspecify.annotations.Nullable;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.Transaction;

/** What importing one row did, or would do. */
record RowOutcome(boolean isNewWallet, long newDepositAmount, @Nullable Problem refusal) {
  static final RowOutcome UNCHANGED = new RowOutcome(false, 0, null);

  static RowOutcome ofNewDeposit(long amount) {
    return new RowOutcome(false, amount, null);
  }

  static RowOutcome ofRefusal(ErrorCode code, String detail) {
    return new RowOutcome(false, 0, Problem.of(code, detail));
  }

  /** Returns a copy with the bank's answer to the row's deposit. */
  RowOutcome withDeposit(BatchItem<Transaction> answer) {
    Transaction deposit = answer.result();
    return new RowOutcome(
        isNewWallet,
        deposit == null || deposit.repeated() ? 0 : deposit.amount(),
        answer.problem());
  }
}
