package org.offpay.cli.wallet;

import java.io.IOException;
import org.offpay.api.ApiException;
import org.offpay.api.Currency;
import org.offpay.wallet.Wallet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "keep",
    description = "Keep an amount loaded: each 'sync' tops it up, and renews it before it expires.")
final class KeepCommand extends WalletSubcommand {
  @Parameters(
      paramLabel = "AMOUNT",
      description = "For example 50, or 0 to stop. It loads at once if the bank is reachable.")
  private String amount;

  record Result(long keptAmount, long spendable) {}

  @Override
  void runCommand(WalletDirectory directory) throws IOException {
    Wallet wallet = directory.openWallet();
    wallet.setKeptAmount(wallet.getCurrency().parseAmount(amount));
    if (wallet.isShortOfKeptAmount()) {
      try {
        directory.connectWallet().synchronize();
      } catch (IOException | ApiException e) {
        printNotice("The next 'sync' loads it, because this one failed: " + e.getMessage());
      }
    }
    output.printResult(
        new Result(wallet.getKeptAmount(), wallet.getSummary().computeSpendableAmount()),
        wallet.getKeptAmount() == 0
            ? "No amount is kept loaded."
            : describeKeptAmount(wallet).strip());
  }

  /** Returns one line, or nothing if no amount is kept. */
  static String describeKeptAmount(Wallet wallet) {
    Currency currency = wallet.getCurrency();
    return wallet.getKeptAmount() == 0
        ? ""
        : "Keeping %s loaded. This phone has %s to spend%s.%n"
            .formatted(
                currency.formatAmount(wallet.getKeptAmount()),
                currency.formatAmount(wallet.getSummary().computeSpendableAmount()),
                wallet.isShortOfKeptAmount()
                    ? ", and awaits a 'sync' at which the bank's balance and limits permit a load"
                    : "");
  }
}
