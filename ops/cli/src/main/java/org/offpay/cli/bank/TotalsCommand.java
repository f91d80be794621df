package org.offpay.cli.bank;

import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.day.BusinessDay;
import org.offpay.api.day.WalletTotals;
import org.offpay.api.history.StatementQuery;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints one wallet's takings without reading its statement. */
@Command(name = "totals", description = "Sum a merchant's sales, refunds and fees over a period.")
final class TotalsCommand extends BankApiCommand {
  @Parameters(paramLabel = "WALLET", description = BankSession.WALLET_DESCRIPTION)
  private String walletText;

  @Option(
      names = "--from",
      paramLabel = "DATE",
      required = true,
      description = "The first day, such as 2027-05-31.")
  private LocalDate firstDay;

  @Option(names = "--to", paramLabel = "DATE", description = "The last day (default: the first).")
  private @Nullable LocalDate lastDay;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      defaultValue = "UTC",
      description = "The time zone of the days (default: ${DEFAULT-VALUE}).")
  private ZoneId zone;

  @Option(
      names = "--fee-wallet",
      paramLabel = "WALLET",
      description =
          "Transfers to this wallet count as fees (default: that of the last closed day).")
  private @Nullable String feeWalletText;

  @Mixin private OutputOption output;

  @Override
  protected void runCommand(BankSession bank) throws IOException {
    LocalDate endDay = Objects.requireNonNullElse(lastDay, firstDay).plusDays(1);
    if (!endDay.isAfter(firstDay)) {
      throw new IllegalArgumentException("--from " + firstDay + " is after --to " + lastDay);
    }
    WalletId feeWallet =
        feeWalletText != null
            ? bank.resolveWallet(feeWalletText).wallet()
            : bank.execute(BankCalls.listDays()).days().stream()
                .findFirst()
                .map(BusinessDay::feeWallet)
                .orElse(null);
    WalletTotals totals =
        bank.sumWallet(
            bank.resolveWallet(walletText).wallet(),
            StatementQuery.of(null, 1).withTimeRange(toMillis(firstDay), toMillis(endDay)),
            feeWallet);
    output.printResult(
        totals,
        new TextTable("Sales", Long.toString(totals.saleCount()))
            .addRow("Gross", bank.formatAmount(totals.gross()))
            .addRow("Compensations", bank.formatAmount(totals.compensations()))
            .addRow("Refunds", bank.formatAmount(totals.refunds()))
            .addRow("Chargebacks", bank.formatAmount(totals.chargebacks()))
            .addRow("Fees", bank.formatAmount(totals.fees()))
            .addRow("Net", bank.formatAmount(totals.computeNet()))
            .toString());
  }

  private long toMillis(LocalDate day) {
    return day.atStartOfDay(zone).toInstant().toEpochMilli();
  }
}
