package org.offpay.cli.wallet;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.Currency;
import org.offpay.api.wallet.Balance;
import org.offpay.api.wallet.Consistency;
import org.offpay.protocol.Allowance;
import org.offpay.wallet.AllowanceRecord;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.Wallet;
import org.offpay.wallet.WalletSummary;
import org.offpay.wallet.WalletSummary.Totals;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "balance",
    description = "Show the money on this phone and, if the bank is reachable, at the bank.")
final class BalanceCommand extends WalletSubcommand {
  @Option(names = "--offline", description = "Do not call the bank.")
  private boolean offline;

  record Result(
      @Nullable Balance bank,
      long spendable,
      long maxPaymentAmount,
      Totals sent,
      Totals received,
      List<AllowanceView> allowances,
      long keptAmount) {}

  record AllowanceView(
      String allowanceId,
      long remainingAmount,
      int remainingSerialCount,
      boolean usable,
      long expiresAtMillis,
      long uploadDeadlineMillis,
      long returnsAtMillis) {
    static AllowanceView of(AllowanceRecord record, WalletSummary summary) {
      Allowance terms = record.getTerms();
      return new AllowanceView(
          terms.id().toString(),
          record.getRemainingAmount(),
          record.getRemainingPaymentCount(),
          record.isUsableAt(summary.timeMillis()),
          terms.expiresAtMillis(),
          terms.uploadDeadlineMillis(),
          summary.computeReturnMillis(terms));
    }
  }

  @Override
  void runCommand(WalletDirectory directory) throws IOException {
    Balance balance = offline ? null : tryReadBalance(directory.connectWallet());
    Wallet wallet = directory.openWallet();
    WalletSummary summary = wallet.getSummary();
    List<AllowanceView> allowances =
        summary.allowances().stream().map(record -> AllowanceView.of(record, summary)).toList();
    output.printResult(
        new Result(
            balance,
            summary.computeSpendableAmount(),
            summary.computeMaxPaymentAmount(),
            summary.sent(),
            summary.received(),
            allowances,
            wallet.getKeptAmount()),
        KeepCommand.describeKeptAmount(wallet)
            + formatBalance(wallet.getCurrency(), balance)
            + formatSummary(wallet.getCurrency(), summary));
  }

  private @Nullable Balance tryReadBalance(OnlineWallet online) {
    try {
      return online.getBalance(Consistency.AVAILABLE);
    } catch (IOException | ApiException e) {
      printNotice("The bank's balance is unavailable: " + e.getMessage());
      return null;
    }
  }

  private static String formatBalance(Currency currency, @Nullable Balance balance) {
    return balance == null
        ? ""
        : "At the bank:        %s%s, and %s in escrow%n"
            .formatted(
                balance.lowerBound() ? "at least " : "",
                currency.formatAmount(balance.balance()),
                currency.formatAmount(balance.escrow()));
  }

  private static String formatSummary(Currency currency, WalletSummary summary) {
    WalletText text = new WalletText(currency);
    return "Spendable offline:  %s%nSent:               %s%nReceived:           %s%n%n%s"
        .formatted(
            text.formatSpendable(summary),
            text.formatTotals(summary.sent()),
            text.formatTotals(summary.received()),
            text.formatAllowances(summary));
  }
}
