package org.offpay.cli.bank;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.csv.Column;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.cli.bank.ReferenceSpellings.Match;
import org.offpay.client.BankCalls;

/** Rows that each make one deposit to a registered wallet. */
record DepositImportFormat(BankSession bank) implements TransactionImportFormat {
  private static final Column DEPOSIT_REFERENCE =
      Column.required("deposit_reference", "external_reference", "reference");

  @Override
  public Column getReferenceColumn() {
    return DEPOSIT_REFERENCE;
  }

  @Override
  public String describeKey(TransactionRequest row) {
    return "deposit '" + row.externalReference() + "' to '" + row.walletReference() + "'";
  }

  /**
   * Sends no deposit to an unknown wallet, because the bank's refusal would be final, except in a
   * recovery period.
   */
  @Override
  public List<RowOutcome> importRows(List<TransactionRequest> rows) throws IOException {
    List<Match> matches = TransactionImportFormat.lookUpRows(bank, rows);
    return makePlannedDeposits(
        bank,
        planDeposits(rows, matches, row -> new RowOutcome(false, row.amount(), null)),
        index -> TransactionImportFormat.createRequest(rows.get(index), matches.get(index)));
  }

  @Override
  public List<RowOutcome> predictOutcomes(List<TransactionRequest> rows) throws IOException {
    return planDeposits(
        rows,
        TransactionImportFormat.lookUpRows(bank, rows),
        row ->
            RowOutcome.ofRefusal(
                ErrorCode.WRITE_OPEN,
                describeKey(row) + " would stay open until its wallet is registered"));
  }

  /** {@code planOpenRow} applies to a row whose wallet a restore may have lost. */
  private List<RowOutcome> planDeposits(
      List<TransactionRequest> rows,
      List<Match> matches,
      Function<TransactionRequest, RowOutcome> planOpenRow)
      throws IOException {
    boolean keepsOpen =
        matches.stream().anyMatch(match -> match.found().result() == null)
            && RecoveryItems.isRecovering(bank);
    return IntStream.range(0, rows.size())
        .mapToObj(
            index ->
                keepsOpen && matches.get(index).found().result() == null
                    ? (matches.get(index).isAmbiguous()
                        ? TransactionImportFormat.deferAmbiguousRow()
                        : planOpenRow.apply(rows.get(index)))
                    : RowOutcome.predictTransaction(
                        bank, matches.get(index).found(), rows.get(index).amount()))
        .toList();
  }

  /** Sends a request for each new deposit in {@code plan}, and returns the actual outcomes. */
  static List<RowOutcome> makePlannedDeposits(
      BankSession bank, List<RowOutcome> plan, IntFunction<TransactionRequest> requestFactory)
      throws IOException {
    List<Integer> indexes =
        IntStream.range(0, plan.size())
            .filter(index -> plan.get(index).balanceChange() > 0)
            .boxed()
            .toList();
    if (indexes.isEmpty()) {
      return plan;
    }
    List<TransactionRequest> requests = indexes.stream().map(requestFactory::apply).toList();
    var answers = bank.executeBatch(BankCalls.depositBatch(requests)).iterator();
    List<RowOutcome> outcomes = new ArrayList<>(plan);
    for (int index : indexes) {
      outcomes.set(index, plan.get(index).withAnswer(answers.next()));
    }
    return outcomes;
  }
}
