package org.offpay.cli.bank;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.RegisteredWallet;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.cli.bank.csv.Column;
import org.offpay.cli.bank.csv.CsvRow;
import org.offpay.client.BankCalls;
import picocli.CommandLine.Command;

/** Registers the wallets of a CSV file and deposits their opening balances. */
@Command(
    name = "import-wallets",
    description = "Register wallets from a CSV file. Safe to run twice.",
    footer = "%nColumns: external_reference, and optionally display_name and opening_balance.")
final class ImportWalletsCommand extends ImportCommand<ImportWalletsCommand.WalletRow> {
  private static final String OPENING_BALANCE_REFERENCE = "opening-balance";
  private static final Column REFERENCE =
      Column.required("external_reference", "reference", "wallet_reference");
  private static final Column NAME = Column.optional("display_name", "name");
  private static final Column OPENING_BALANCE =
      Column.optional("opening_balance", "balance", "amount");

  record WalletRow(long lineNumber, Registration registration, long openingBalance) {}

  @Override
  List<Column> getColumns() {
    return List.of(REFERENCE, NAME, OPENING_BALANCE);
  }

  @Override
  WalletRow parseRow(CsvRow row, ToLongFunction<String> amountParser) {
    String balance = row.getCell(OPENING_BALANCE);
    return new WalletRow(
        row.lineNumber(),
        new Registration(row.getIdentifier(REFERENCE), row.getCell(NAME), null),
        balance.isEmpty() ? 0 : amountParser.applyAsLong(balance));
  }

  @Override
  long getAmount(WalletRow row) {
    return row.openingBalance();
  }

  @Override
  String describeKey(WalletRow row) {
    return "wallet '" + row.registration().externalReference() + "'";
  }

  @Override
  void sendBatch(BankSession bank, List<WalletRow> rows, ImportProgress progress)
      throws IOException {
    List<BatchItem<RegisteredWallet>> items =
        bank.executeBatch(
            BankCalls.registerWallets(rows.stream().map(WalletRow::registration).toList()));
    List<ImportDepositsCommand.DepositRow> deposits = new ArrayList<>();
    for (int index = 0; index < rows.size(); index++) {
      WalletRow row = rows.get(index);
      progress.recordRegistration(row.lineNumber(), items.get(index));
      RegisteredWallet registered = items.get(index).result();
      if (registered != null && row.openingBalance() > 0) {
        deposits.add(
            new ImportDepositsCommand.DepositRow(
                row.lineNumber(),
                TransactionRequest.of(
                    registered.wallet(), row.openingBalance(), OPENING_BALANCE_REFERENCE)));
      }
    }
    if (!deposits.isEmpty()) {
      ImportDepositsCommand.sendDeposits(bank, deposits, progress);
    }
  }
}
