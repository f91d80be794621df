package org.offpay.cli.bank;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.csv.Column;
import org.offpay.admin.csv.CsvRow;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.Lookup;
import org.offpay.api.bank.LookupResult;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.client.BankCalls;

/** Rows that each make one deposit to a registered wallet. */
record DepositImportFormat(BankSession bank) implements ImportFormat<TransactionRequest> {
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
    return makePlannedDeposits(bank, predictOutcomes(rows), rows::get);
  }

  @Override
  public List<RowOutcome> predictOutcomes(List<TransactionRequest> rows) throws IOException {
    List<Lookup> lookups =
        rows.stream()
            .map(row -> new Lookup(requireNonNull(row.walletReference()), row.externalReference()))
            .toList();
    List<BatchItem<LookupResult>> wallets = bank.executeBatch(BankCalls.lookUpBatch(lookups));
    return IntStream.range(0, rows.size())
        .mapToObj(index -> predictDeposit(bank, wallets.get(index), rows.get(index).amount()))
        .toList();
  }

  static RowOutcome predictDeposit(BankSession bank, BatchItem<LookupResult> lookup, long amount) {
    if (lookup.problem() != null) {
      return new RowOutcome(false, 0, lookup.problem());
    }
    Transaction stored = lookup.requireResult().transaction();
    if (stored == null) {
      return RowOutcome.ofNewDeposit(amount);
    }
    if (stored.type() == Transaction.TransactionType.DEPOSIT && stored.amount() == amount) {
      return RowOutcome.UNCHANGED;
    }
    return RowOutcome.ofRefusal(
        ErrorCode.REFERENCE_CONFLICT,
        "the reference '%s' was already used for a %s of %s"
            .formatted(
                stored.externalReference(),
                ApiJson.formatEnum(stored.type()),
                bank.formatAmount(stored.amount())));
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
}
