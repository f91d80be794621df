package org.offpay.cli.bank;

import org.offpay.admin.bank.BankSession;
import org.offpay.api.bank.TransactionRequest;
import picocli.CommandLine.Command;

/** Makes the deposits of a CSV file. */
@Command(
    name = "import-deposits",
    description = "Deposit to registered wallets from a CSV file. Safe to run twice.",
    footer = "%nColumns: wallet_reference, amount, deposit_reference, and optionally currency.")
final class ImportDepositsCommand extends ImportCommand<TransactionRequest> {
  @Override
  ImportFormat<TransactionRequest> createFormat(BankSession bank) {
    return new DepositImportFormat(bank);
  }
}
