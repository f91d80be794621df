package org.offpay.cli.bank;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.csv.Column;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.LookupResult;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.cli.bank.ReferenceSpellings.Match;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;

/** Rows that each make one withdrawal from a wallet. */
final class PayoutImportFormat implements TransactionImportFormat {
  /** Shares no name with the column of deposits, so neither kind of file is read as the other. */
  private static final Column PAYOUT_REFERENCE =
      Column.required("payout_reference", "withdrawal_reference");

  private final BankSession bank;
  private final Map<WalletId, Long> predictedTotals = new HashMap<>();
  private @Nullable OpenPayouts openPayouts;

  PayoutImportFormat(BankSession bank) {
    this.bank = bank;
  }

  @Override
  public Column getReferenceColumn() {
    return PAYOUT_REFERENCE;
  }

  @Override
  public boolean isDebit() {
    return true;
  }

  @Override
  public String describeKey(TransactionRequest row) {
    return "payout '" + row.externalReference() + "' from '" + row.walletReference() + "'";
  }

  /**
   * Sends every row, so that each refusal is final. Otherwise a second run could apply a row that
   * the bank has since repeated under a new reference.
   */
  @Override
  public List<RowOutcome> importRows(List<TransactionRequest> rows) throws IOException {
    List<Match> matches = TransactionImportFormat.lookUpRows(bank, rows);
    boolean defersAmbiguousRows = ReferenceSpellings.hasLostSpelling(bank, matches);
    IntPredicate isSent = index -> !(defersAmbiguousRows && matches.get(index).isAmbiguous());
    List<TransactionRequest> requests =
        IntStream.range(0, rows.size())
            .filter(isSent)
            .mapToObj(
                index -> TransactionImportFormat.createRequest(rows.get(index), matches.get(index)))
            .toList();
    Iterator<BatchItem<Transaction>> answers =
        requests.isEmpty()
            ? Collections.emptyIterator()
            : bank.executeBatch(BankCalls.withdrawBatch(requests)).iterator();
    List<RowOutcome> outcomes = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      outcomes.add(
          isSent.test(index)
              ? RowOutcome.predictTransaction(
                      bank, matches.get(index).found(), -rows.get(index).amount())
                  .withAnswer(answers.next())
              : TransactionImportFormat.deferAmbiguousRow());
    }
    return outcomes;
  }

  @Override
  public List<RowOutcome> predictOutcomes(List<TransactionRequest> rows) throws IOException {
    List<Match> matches = TransactionImportFormat.lookUpRows(bank, rows);
    List<RowOutcome> outcomes = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      Match match = matches.get(index);
      outcomes.add(deferRefusal(predictPayout(match.found(), rows.get(index).amount()), match));
    }
    return outcomes;
  }

  private synchronized RowOutcome deferRefusal(RowOutcome outcome, Match row) throws IOException {
    Problem refusal = outcome.refusal();
    if (refusal == null || refusal.hasCode(ErrorCode.REFERENCE_CONFLICT)) {
      return outcome;
    }
    if (openPayouts == null) {
      openPayouts = OpenPayouts.readPayouts(bank);
    }
    return openPayouts.staysOpen(row)
        ? RowOutcome.ofRefusal(
            ErrorCode.WRITE_OPEN, "the row would stay open after the restore: " + refusal.detail())
        : outcome;
  }

  private synchronized RowOutcome predictPayout(BatchItem<LookupResult> lookup, long amount) {
    RowOutcome outcome = RowOutcome.predictTransaction(bank, lookup, -amount);
    if (outcome.balanceChange() == 0) {
      return outcome;
    }
    LookupResult wallet = lookup.requireResult();
    if (wallet.status() == AccountStatus.FROZEN) {
      return RowOutcome.ofRefusal(
          ErrorCode.WALLET_FROZEN, "wallet " + wallet.wallet() + " is frozen");
    }
    long remaining = wallet.homeBalance() - predictedTotals.getOrDefault(wallet.wallet(), 0L);
    if (amount > remaining) {
      return RowOutcome.ofRefusal(
          ErrorCode.INSUFFICIENT_FUNDS,
          "the wallet has " + bank.formatAmount(remaining) + " left for this row");
    }
    predictedTotals.merge(wallet.wallet(), amount, Long::sum);
    return outcome;
  }
}
