package org.offpay.cli.bank;

import org.offpay.admin.bank.BankSession;
import org.offpay.api.bank.TransactionRequest;
import picocli.CommandLine.Command;

/** Makes the withdrawals of a CSV file. */
@Command(
    name = "import-payouts",
    description = "Withdraw from wallets as a CSV file says. Safe to run twice.",
    footer = "%nColumns: wallet_reference, amount, payout_reference, and optionally currency.")
final class ImportPayoutsCommand extends ImportCommand<TransactionRequest> {
  @Override
  ImportFormat<TransactionRequest> createFormat(BankSession bank) {
    return new PayoutImportFormat(bank);
  }
}
