package org.offpay.cli.bank;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.bank.DayPayouts;
import org.offpay.admin.csv.Column;
import org.offpay.admin.csv.CsvTable;
import org.offpay.api.Currency;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Withdraws the payouts that a restore has lost, and then lets {@code day pay} continue. */
@Command(
    name = "repeat-payouts",
    description =
        "After a restore, withdraw the paid rows of saved 'day pay' lists again. Until then, nothing is paid.",
    footer =
        "%nFirst send every other lost withdrawal, transfer and chargeback again. Safe to run twice.")
final class RepeatPayoutsCommand extends BankApiCommand {
  private static final Column WALLET = Column.required("wallet");
  private static final Column AMOUNT = Column.required("amount");
  private static final Column REFERENCE = Column.required("payout_reference");
  private static final Column STATE = Column.required("state");

  @ArgGroup(multiplicity = "1")
  private Source source = new Source();

  static final class Source {
    @Parameters(
        paramLabel = "FILE",
        arity = "1..*",
        description =
            "Every list that 'day pay' has printed since the time that the restore printed.")
    private List<Path> files = new ArrayList<>();

    @Option(
        names = "--none",
        description = "No payout was lost, or the bank's systems have repeated all of them.")
    private boolean hasNoFiles;
  }

  @Override
  protected void runCommand(BankSession bank) throws IOException {
    if (bank.execute(BankCalls.listDays()).restore() == null) {
      throw new IllegalStateException("the ledger was never restored, so no payout is lost");
    }
    List<TransactionRequest> payouts =
        source.hasNoFiles ? List.of() : readPaidRows(bank.requireConfirmedCurrency());
    int openCount = 0;
    int refusedCount = 0;
    for (int start = 0; start < payouts.size(); start += DayPayouts.BATCH_SIZE) {
      List<TransactionRequest> batch =
          payouts.subList(start, Math.min(start + DayPayouts.BATCH_SIZE, payouts.size()));
      List<BatchItem<Transaction>> answers = bank.execute(BankCalls.withdrawBatch(batch));
      for (int index = 0; index < batch.size(); index++) {
        Problem problem = answers.get(index).problem();
        if (problem != null) {
          printNotice(
              "%s of wallet %s: %s: %s"
                  .formatted(
                      batch.get(index).externalReference(),
                      batch.get(index).wallet(),
                      problem.code(),
                      problem.detail()));
          if (problem.hasCode(ErrorCode.WRITE_OPEN)
              || problem.hasCode(ErrorCode.APPROVAL_REQUIRED)) {
            openCount++;
          } else {
            refusedCount++;
          }
        }
      }
      printNotice("Sent %d of %d payouts".formatted(start + batch.size(), payouts.size()));
    }
    if (refusedCount > 0) {
      throw new IllegalStateException(
          refusedCount
              + " payouts are not withdrawn, so 'day pay' must not continue: resolve each, then run this again, with --none if you withdrew them under new references");
    }
    bank.execute(BankCalls.confirmRepeatedPayouts());
    writeOutput(
        "%d payouts are withdrawn%s. 'day pay' may continue.%n"
            .formatted(
                payouts.size() - openCount,
                payouts.stream()
                    .map(payout -> " (" + payout.externalReference() + ")")
                    .distinct()
                    .sorted()
                    .collect(joining())));
    if (openCount > 0) {
      throw new IllegalStateException(
          openCount
              + " payouts are open, and their merchants are not paid until they are applied: run this again once they are approved, or lost payments have settled");
    }
  }

  /** Reads all files before anything is sent. Two lists of one day can have the same payout. */
  private List<TransactionRequest> readPaidRows(Currency currency) throws IOException {
    Set<TransactionRequest> payouts = new LinkedHashSet<>();
    for (Path file : source.files) {
      CsvTable.open(file, List.of(WALLET, AMOUNT, REFERENCE, STATE))
          .readRows(
              row -> {
                try {
                  if (isPaid(row.getCell(STATE))) {
                    payouts.add(
                        TransactionRequest.of(
                            WalletId.parse(row.getCell(WALLET)),
                            currency.parseAmount(row.getCell(AMOUNT)),
                            row.getIdentifier(REFERENCE)));
                  }
                } catch (IllegalArgumentException e) {
                  throw new IllegalArgumentException(
                      "%s, line %d: %s".formatted(file, row.lineNumber(), e.getMessage()), e);
                }
              });
    }
    return List.copyOf(payouts);
  }

  private static boolean isPaid(String state) {
    return switch (state.toLowerCase(Locale.ROOT)) {
      case "paid", "already_paid" -> true;
      case "nothing_due", "not_paid" -> false;
      default ->
          throw new IllegalArgumentException(
              "state is '"
                  + state
                  + "', which no list of real payouts has; 'due' is from --dry-run");
    };
  }
}
