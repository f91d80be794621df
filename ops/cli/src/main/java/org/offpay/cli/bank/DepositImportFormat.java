package org.offpay.cli.bank;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.bank.WalletDetails;
import org.offpay.cli.bank.csv.Column;
import org.offpay.cli.bank.csv.CsvRow;
import org.offpay.client.BankCalls;

/** Rows that each make one deposit to a registered wallet. */
record DepositImportFormat(BankSession bank, LedgerLookups lookups)
    implements ImportFormat<TransactionRequest> {
  private static final Column WALLET_REFERENCE = Column.required("wallet_reference");
  private static final Column AMOUNT = Column.required("amount");
  private static final Column DEPOSIT_REFERENCE =
      Column.required("deposit_reference", "external_reference", "reference");

  @Override
  public List<Column> getColumns() {
    return List.of(WALLET_REFERENCE, AMOUNT, DEPOSIT_REFERENCE);
  }

  @Override
  public Column getAmountColumn() {
    return AMOUNT;
  }

  @Override
  public TransactionRequest parseRow(CsvRow row, long amount) {
    return new TransactionRequest(
        null, row.getIdentifier(WALLET_REFERENCE), amount, row.getIdentifier(DEPOSIT_REFERENCE));
  }

  @Override
  public String describeKey(TransactionRequest row) {
    return "deposit '" + row.externalReference() + "' to '" + row.walletReference() + "'";
  }

  /** Sends no deposit to an unknown wallet, because the bank's refusal would be final. */
  @Override
  public List<RowOutcome> importRows(List<TransactionRequest> rows) throws IOException {
    List<RowOutcome> plan =
        LedgerLookups.awaitOutcomes(
            rows.stream().map(row -> lookups.submitPrediction(() -> planDeposit(row))).toList());
    return makePlannedDeposits(bank, plan, rows::get);
  }

  @Override
  public List<RowOutcome> predictOutcomes(List<TransactionRequest> rows) {
    return LedgerLookups.awaitOutcomes(
        rows.stream().map(row -> lookups.submitPrediction(() -> predictOutcome(row))).toList());
  }

  /** Sends a request for each new deposit in {@code plan}, and returns the actual outcomes. */
  static List<RowOutcome> makePlannedDeposits(
      BankSession bank, List<RowOutcome> plan, IntFunction<TransactionRequest> requestFactory)
      throws IOException {
    List<Integer> indexes =
        IntStream.range(0, plan.size())
            .filter(index -> plan.get(index).newDepositAmount() > 0)
            .boxed()
            .toList();
    if (indexes.isEmpty()) {
      return plan;
    }
    List<TransactionRequest> requests = indexes.stream().map(requestFactory::apply).toList();
    var answers = bank.executeBatch(BankCalls.depositBatch(requests)).iterator();
    List<RowOutcome> outcomes = new ArrayList<>(plan);
    for (int index : indexes) {
      outcomes.set(index, plan.get(index).withDeposit(answers.next()));
    }
    return outcomes;
  }

  private RowOutcome planDeposit(TransactionRequest row) throws IOException {
    return findWallet(row).isEmpty()
        ? refuseUnknownWallet(row)
        : RowOutcome.ofNewDeposit(row.amount());
  }

  private RowOutcome predictOutcome(TransactionRequest row) throws IOException {
    Optional<WalletDetails> wallet = findWallet(row);
    return wallet.isEmpty()
        ? refuseUnknownWallet(row)
        : lookups.predictDeposit(wallet.get().wallet(), row.amount(), row.externalReference());
  }

  private Optional<WalletDetails> findWallet(TransactionRequest row) throws IOException {
    return lookups.findWallet(requireNonNull(row.walletReference()));
  }

  private static RowOutcome refuseUnknownWallet(TransactionRequest row) {
    return RowOutcome.ofRefusal(
        ErrorCode.NOT_FOUND, "no wallet has external_reference " + row.walletReference());
  }
}
