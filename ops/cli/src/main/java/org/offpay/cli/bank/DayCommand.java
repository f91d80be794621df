package org.offpay.cli.bank;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.bank.DayPayouts;
import org.offpay.admin.bank.DayReport;
import org.offpay.admin.csv.Column;
import org.offpay.admin.csv.CsvTable;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.CsvText;
import org.offpay.api.Currency;
import org.offpay.api.day.BusinessDay;
import org.offpay.api.day.BusinessDayList;
import org.offpay.api.day.DayClosing;
import org.offpay.api.day.WalletTotals;
import org.offpay.cli.common.OutputOption;
import org.offpay.cli.common.TextTable;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Closes business days, reports on them and pays the merchants. */
@Command(
    name = "day",
    description = "Close a business day, report its takings and pay the merchants.",
    subcommands = {
      DayCommand.Close.class,
      DayCommand.ListDays.class,
      DayCommand.Report.class,
      DayCommand.Pay.class,
      RepeatPayoutsCommand.class
    })
final class DayCommand {
  private static final String DATE_DESCRIPTION = "The business day, such as 2027-05-31.";

  @Command(
      name = "close",
      description = "Fix which events a day has. An omitted option is that of the previous day.")
  static final class Close extends BankApiCommand {
    @Parameters(paramLabel = "DATE", description = DATE_DESCRIPTION)
    private LocalDate date;

    @Option(
        names = "--zone",
        paramLabel = "ZONE",
        description = "Such as Asia/Kolkata. The first day needs it.")
    private @Nullable String zone;

    @Option(
        names = "--cut-off",
        paramLabel = "HH:MM",
        description = "When the day ends on DATE (at first: 24:00).")
    private @Nullable String cutOff;

    @Option(
        names = "--fee-wallet",
        paramLabel = "WALLET",
        description = "Transfers to this wallet count as fees.")
    private @Nullable String feeWalletText;

    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      WalletId feeWallet =
          feeWalletText == null ? null : bank.resolveWallet(feeWalletText).wallet();
      BusinessDay day =
          bank.execute(
              BankCalls.closeDay(new DayClosing(date.toString(), zone, cutOff, feeWallet)));
      output.printResult(day, formatDays(List.of(day)));
    }
  }

  @Command(name = "list", description = "List the closed days, newest first.")
  static final class ListDays extends BankApiCommand {
    @Mixin private OutputOption output;

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      BusinessDayList list = bank.execute(BankCalls.listDays());
      output.printResult(list, formatDays(list.days()));
    }
  }

  @Command(
      name = "report",
      description = "Print each merchant's gross, refunds, fees and net as CSV.")
  static final class Report extends BankApiCommand {
    @Parameters(paramLabel = "DATE", description = DATE_DESCRIPTION)
    private LocalDate date;

    @Option(
        names = "--merchants",
        paramLabel = "FILE",
        description = "A CSV file with wallet_reference (default: all wallets with takings).")
    private @Nullable Path merchantFile;

    @Option(
        names = "--camt053",
        paramLabel = "DIRECTORY",
        description = "Also write each merchant's statement in ISO 20022.")
    private @Nullable Path statementDirectory;

    @Option(names = "--json", description = "Print JSON Lines instead of CSV.")
    private boolean isJson;

    @Mixin private PaddingOption padding;

    private record Line(
        WalletId wallet,
        String walletReference,
        long saleCount,
        long gross,
        long compensations,
        long refunds,
        long chargebacks,
        long fees,
        long net,
        long closingBalance) {
      static final String CSV_HEADER =
          "wallet,wallet_reference,currency,sale_count,gross,compensations,refunds,chargebacks,fees,net,closing_balance"
              + CsvText.LINE_END;

      static Line of(DayReport.MerchantRow row) {
        WalletTotals totals = row.totals();
        return new Line(
            totals.wallet(),
            row.current().externalReference(),
            totals.saleCount(),
            totals.gross(),
            totals.compensations(),
            totals.refunds(),
            totals.chargebacks(),
            totals.fees(),
            totals.computeNet(),
            row.closingBalance());
      }

      String formatCsv(Currency currency) {
        return LongStream.of(gross, compensations, refunds, chargebacks, fees, net, closingBalance)
            .mapToObj(currency::formatNumber)
            .collect(
                Collectors.joining(
                    ",",
                    wallet
                        + ","
                        + CsvText.quoteText(walletReference)
                        + ","
                        + currency.code()
                        + ","
                        + saleCount
                        + ",",
                    CsvText.LINE_END));
      }
    }

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      Currency currency = bank.requireConfirmedCurrency();
      DayReport report =
          DayReport.readReport(
              bank, date.toString(), readMerchants(merchantFile, padding), this::printNotice);
      List<Line> lines = report.rows().stream().map(Line::of).toList();
      writeOutput(
          isJson
              ? OutputOption.formatJsonLines(lines)
              : lines.stream()
                  .map(line -> line.formatCsv(currency))
                  .collect(Collectors.joining("", Line.CSV_HEADER, "")));
      printNotice(
          "%d merchants: gross %s, net %s. The balances are from snapshot %d."
              .formatted(
                  lines.size(),
                  currency.formatAmount(lines.stream().mapToLong(Line::gross).sum()),
                  currency.formatAmount(lines.stream().mapToLong(Line::net).sum()),
                  report.snapshot().epoch()));
      if (statementDirectory != null) {
        new CamtExport(
                bank,
                report.snapshot(),
                StatementPeriod.ofBusinessDay(report.day()),
                statementDirectory)
            .writeStatements(
                report.rows().stream().map(DayReport.MerchantRow::current).toList(),
                this::printNotice);
      }
    }
  }

  @Command(
      name = "pay",
      description =
          "Withdraw each merchant's net amount once, and print the payouts as CSV. Safe to run twice.")
  static final class Pay extends BankApiCommand {
    @Parameters(paramLabel = "DATE", description = DATE_DESCRIPTION)
    private LocalDate date;

    @ArgGroup(multiplicity = "1")
    private Recipients recipients = new Recipients();

    @Option(
        names = "--sweep",
        description = "Pay the whole balance at the cut-off, with what earlier days have left.")
    private boolean sweeps;

    @Option(names = "--dry-run", description = "Print the payouts, but change nothing.")
    private boolean isDryRun;

    @Option(names = "--json", description = "Print JSON Lines instead of CSV.")
    private boolean isJson;

    @Mixin private PaddingOption padding;

    private final Map<DayPayouts.PayoutState, LongSummaryStatistics> amountsByState =
        new EnumMap<>(DayPayouts.PayoutState.class);

    static final class Recipients {
      @Option(
          names = "--merchants",
          paramLabel = "FILE",
          description = "A CSV file with wallet_reference.")
      private @Nullable Path merchantFile;

      @Option(
          names = "--all",
          description = "Every wallet with takings, including customers who were paid.")
      private boolean selectsAll;
    }

    @Override
    protected void runCommand(BankSession bank) throws IOException {
      Currency currency = bank.requireConfirmedCurrency();
      DayReport report =
          DayReport.readReport(
              bank,
              date.toString(),
              recipients.selectsAll
                  ? null
                  : readMerchants(requireNonNull(recipients.merchantFile), padding),
              this::printNotice);
      writeOutput(
          isJson
              ? ""
              : "wallet,wallet_reference,currency,amount,payout_reference,state,note"
                  + CsvText.LINE_END);
      try {
        new DayPayouts(bank, report, sweeps, isDryRun)
            .payMerchants(batch -> printPayouts(batch, currency));
      } catch (IOException | ApiException e) {
        throw new IllegalStateException(
            "the list is incomplete; run the command again to finish it", e);
      }
      amountsByState.forEach(
          (state, amounts) ->
              printNotice(
                  "%s: %d merchants, %s"
                      .formatted(
                          ApiJson.formatEnum(state),
                          amounts.getCount(),
                          currency.formatAmount(amounts.getSum()))));
      if (amountsByState.containsKey(DayPayouts.PayoutState.NOT_PAID)) {
        throw new IllegalStateException(
            "some merchants "
                + (isDryRun ? "would not be" : "are not")
                + " paid; each one's note has the cause");
      }
    }

    private void printPayouts(List<DayPayouts.Payout> payouts, Currency currency)
        throws IOException {
      StringBuilder rows = new StringBuilder();
      for (DayPayouts.Payout payout : payouts) {
        amountsByState
            .computeIfAbsent(payout.state(), state -> new LongSummaryStatistics())
            .accept(payout.amount());
        rows.append(
                String.join(
                    ",",
                    payout.wallet().toString(),
                    CsvText.quoteText(payout.walletReference()),
                    currency.code(),
                    currency.formatNumber(payout.amount()),
                    payout.payoutReference(),
                    ApiJson.formatEnum(payout.state()),
                    CsvText.quoteText(Objects.toString(payout.note(), ""))))
            .append(CsvText.LINE_END);
      }
      writeOutput(isJson ? OutputOption.formatJsonLines(payouts) : rows.toString());
    }
  }

  private static @Nullable Set<String> readMerchants(@Nullable Path file, PaddingOption padding)
      throws IOException {
    if (file == null) {
      return null;
    }
    Column column = Column.required("wallet_reference", "external_reference", "reference");
    Set<String> references = new HashSet<>();
    CsvTable.open(file, file, List.of(column), padding.getRule())
        .readRows(row -> references.add(row.getIdentifier(column)));
    if (references.isEmpty()) {
      throw new IllegalArgumentException(file + " has no rows below its header");
    }
    return references;
  }

  private static TextTable formatDays(List<BusinessDay> days) {
    TextTable table = new TextTable("DAY", "FROM", "TO", "ZONE", "CLOSED BY");
    for (BusinessDay day : days) {
      StatementPeriod period = StatementPeriod.ofBusinessDay(day);
      table.addRow(
          day.date(),
          period.toOffsetTime(day.fromMillis()),
          period.toOffsetTime(day.toMillis()),
          day.zone(),
          day.actor());
    }
    return table;
  }
}
