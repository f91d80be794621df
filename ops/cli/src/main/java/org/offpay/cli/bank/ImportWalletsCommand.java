package org.offpay.cli.bank;

import org.offpay.admin.bank.BankSession;
import picocli.CommandLine.Command;

/** Registers the wallets of a CSV file and deposits their opening balances. */
@Command(
    name = "import-wallets",
    description = "Register wallets from a CSV file. Safe to run twice.",
    footer =
        "%nColumns: external_reference, and optionally display_name, opening_balance, currency and, after a restore, former_wallet.")
final class ImportWalletsCommand extends ImportCommand<WalletImportFormat.NewWallet> {
  @Override
  ImportFormat<WalletImportFormat.NewWallet> createFormat(BankSession bank) {
    return new WalletImportFormat(bank);
  }
}
