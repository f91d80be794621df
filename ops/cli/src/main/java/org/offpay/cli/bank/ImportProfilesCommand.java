package org.offpay.cli.bank;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.admin.csv.BatchPipeline;
import org.offpay.admin.csv.Column;
import org.offpay.admin.csv.CsvRow;
import org.offpay.admin.csv.CsvTable;
import org.offpay.api.ApiException;
import org.offpay.api.Problem;
import org.offpay.api.Validation;
import org.offpay.api.bank.AmendmentRequest;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.Transaction;
import org.offpay.api.policy.Controls;
import org.offpay.api.policy.LimitProfile;
import org.offpay.client.BankCalls;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Gives the wallets of a CSV file their limit profiles. */
@Command(
    name = "import-profiles",
    description = "Set wallets' limit profiles as a CSV file says. Safe to run twice.",
    footer = "%nColumns: wallet_reference and limit_profile.")
final class ImportProfilesCommand extends BankApiCommand {
  private static final Column WALLET =
      Column.required("wallet_reference", "external_reference", "reference");
  private static final Column PROFILE = Column.required("limit_profile", "profile");
  private static final long ROWS_PER_NOTICE = 100_000;

  @Parameters(paramLabel = "FILE", description = "A CSV file with a header row.")
  private Path file;

  @Option(
      names = "--applied-at",
      paramLabel = "TIME",
      description = "Repeat an import that a restore lost. TIME is the one that it printed.")
  private @Nullable OffsetDateTime appliedAt;

  @Mixin private PaddingOption padding;

  private final String reference = TransactionCommands.OrderedCommand.createReference();
  private long doneCount;
  private long failureCount;
  private long latestMillis;

  private record RowAnswer(long lineNumber, BatchItem<Transaction> answer) {}

  @Override
  protected void runCommand(BankSession bank) throws IOException {
    try (InputCopy input = InputCopy.create(file)) {
      CsvTable table =
          CsvTable.open(file, input.path(), List.of(WALLET, PROFILE), padding.getRule());
      int rowCount = checkRows(table, bank.policy().policy().getEffectiveControls());
      BatchPipeline.processTable(
          table,
          rows -> sendRows(bank, rows),
          answers -> answers.forEach(answer -> recordAnswer(answer, rowCount)));
    }
    if (doneCount > failureCount) {
      writeOutput(
          "%d profiles are set, the last at %s.%n"
              .formatted(doneCount - failureCount, Instant.ofEpochMilli(latestMillis)));
    }
    if (failureCount > 0) {
      throw new IllegalStateException(failureCount + " of the rows are not applied");
    }
  }

  /** Returns the number of rows. */
  private int checkRows(CsvTable table, Controls controls) throws IOException {
    Set<String> profiles = new TreeSet<>(Set.of(LimitProfile.DEFAULT_NAME));
    controls.profiles().forEach(profile -> profiles.add(profile.name()));
    Set<String> wallets = new HashSet<>();
    table.readRows(
        row -> {
          try {
            AmendmentRequest request = parseRow(row);
            Validation.check(
                profiles.contains(request.limitProfile()),
                "expected one of the profiles " + profiles,
                row.getCell(PROFILE));
            Validation.check(
                wallets.add(request.walletReference()),
                "a wallet must have one row",
                row.getCell(WALLET));
          } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                "nothing was imported: %s, line %d: %s"
                    .formatted(file, row.lineNumber(), e.getMessage()),
                e);
          }
        });
    Validation.check(!wallets.isEmpty(), "expected rows below the header", file.toString());
    return wallets.size();
  }

  private AmendmentRequest parseRow(CsvRow row) {
    return new AmendmentRequest(
        null,
        row.getIdentifier(WALLET),
        reference,
        null,
        row.getCell(PROFILE).toLowerCase(Locale.ROOT),
        appliedAt == null ? null : appliedAt.toInstant().toEpochMilli());
  }

  private List<RowAnswer> sendRows(BankSession bank, List<CsvRow> rows) {
    try {
      List<BatchItem<Transaction>> answers =
          bank.executeBatch(BankCalls.amendWallets(rows.stream().map(this::parseRow).toList()));
      return IntStream.range(0, rows.size())
          .mapToObj(index -> new RowAnswer(rows.get(index).lineNumber(), answers.get(index)))
          .toList();
    } catch (IOException | ApiException e) {
      throw new IllegalStateException("the import is incomplete; run it again to finish it", e);
    }
  }

  private void recordAnswer(RowAnswer row, int rowCount) {
    Problem problem = row.answer().problem();
    if (problem == null) {
      latestMillis = Math.max(latestMillis, row.answer().requireResult().timeMillis());
    } else {
      failureCount++;
      printNotice(ImportProgress.describeRefusal(problem, row.lineNumber()));
    }
    if (++doneCount % ROWS_PER_NOTICE == 0) {
      printNotice("Processed " + doneCount + " of " + rowCount + " rows");
    }
  }
}
