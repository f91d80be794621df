package org.offpay.cli.bank;

import java.io.IOException;
import java.util.List;
import java.util.function.ToLongFunction;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.cli.bank.csv.Column;
import org.offpay.cli.bank.csv.CsvRow;
import org.offpay.client.BankCalls;
import picocli.CommandLine.Command;

/** Makes the deposits of a CSV file. */
@Command(
    name = "import-deposits",
    description = "Deposit to registered wallets from a CSV file. Safe to run twice.",
    footer = "%nColumns: wallet_reference, amount and deposit_reference.")
final class ImportDepositsCommand extends ImportCommand<ImportDepositsCommand.DepositRow> {
  private static final Column WALLET_REFERENCE = Column.required("wallet_reference");
  private static final Column AMOUNT = Column.required("amount");
  private static final Column DEPOSIT_REFERENCE =
      Column.required("deposit_reference", "external_reference", "reference");

  record DepositRow(long lineNumber, TransactionRequest request) {}

  @Override
  List<Column> getColumns() {
    return List.of(WALLET_REFERENCE, AMOUNT, DEPOSIT_REFERENCE);
  }

  @Override
  DepositRow parseRow(CsvRow row, ToLongFunction<String> amountParser) {
    return new DepositRow(
        row.lineNumber(),
        new TransactionRequest(
            null,
            row.getIdentifier(WALLET_REFERENCE),
            amountParser.applyAsLong(row.getCell(AMOUNT)),
            row.getIdentifier(DEPOSIT_REFERENCE)));
  }

  @Override
  long getAmount(DepositRow row) {
    return row.request().amount();
  }

  @Override
  String describeKey(DepositRow row) {
    return "deposit '"
        + row.request().externalReference()
        + "' to '"
        + row.request().walletReference()
        + "'";
  }

  @Override
  void sendBatch(BankSession bank, List<DepositRow> rows, ImportProgress progress)
      throws IOException {
    sendDeposits(bank, rows, progress);
  }

  static void sendDeposits(BankSession bank, List<DepositRow> rows, ImportProgress progress)
      throws IOException {
    List<BatchItem<Transaction>> items =
        bank.executeBatch(BankCalls.depositBatch(rows.stream().map(DepositRow::request).toList()));
    for (int index = 0; index < rows.size(); index++) {
      progress.recordDeposit(rows.get(index).lineNumber(), items.get(index));
    }
  }
}
