package org.offpay.cli.bank;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.ApiException;
import org.offpay.api.Currency;
import org.offpay.api.Validation;
import org.offpay.cli.common.OutputOption;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Imports a CSV file in two passes: the first checks every row, so that a malformed file changes
 * nothing, and the second sends batches. Rows are idempotent, so an import may be run again.
 *
 * @param <T> a parsed row
 */
abstract class ImportCommand<T> extends BankApiCommand {
  @Parameters(paramLabel = "FILE", description = "A CSV file with a header row.")
  private Path file;

  @Option(
      names = "--decimal-separator",
      paramLabel = "CHARACTER",
      description = "'.' or ','. Needed only for ambiguous amounts such as 1,234.")
  private @Nullable Character decimalSeparator;

  @Option(
      names = "--ignore-column",
      paramLabel = "HEADER",
      description = "A column that does not affect the import. May be repeated.")
  private List<String> ignoredHeaders = new ArrayList<>();

  @Option(
      names = "--ignore-unknown-columns",
      description = "As --ignore-column, for every column that the import does not read.")
  private boolean ignoresUnknownColumns;

  @Option(
      names = "--expected-total",
      paramLabel = "AMOUNT",
      description = "The control total from the file's source. The amounts must add up to it.")
  private @Nullable String expectedTotal;

  @Option(
      names = "--shared-references",
      description =
          "Let rows of different wallets have the same reference, such as a batch's name.")
  private boolean allowsSharedReferences;

  @Option(
      names = "--dry-run",
      description = "Check each row against the ledger and report the result, but change nothing.")
  private boolean isDryRun;

  @Mixin private PaddingOption padding;
  @Mixin private OutputOption output;

  abstract ImportFormat<T> createFormat(BankSession bank);

  @Override
  protected final void runCommand(BankSession bank) throws IOException {
    try (InputCopy input = InputCopy.create(file)) {
      importCopy(bank, input);
    }
  }

  private void importCopy(BankSession bank, InputCopy input) throws IOException {
    ImportFormat<T> format = createFormat(bank);
    Currency currency = bank.requireConfirmedCurrency();
    ToLongFunction<String> amountParser = createAmountParser(currency);
    Long controlTotal = expectedTotal == null ? null : amountParser.applyAsLong(expectedTotal);
    ImportFile<T> importFile =
        new ImportFile<>(input, padding.getRule(), format, currency, amountParser);
    ImportFileCheck<T> check =
        new ImportFileCheck<>(importFile, allowsSharedReferences, this::printNotice);
    check.checkRows();
    check.checkTotal(controlTotal, currency);
    check.checkColumns(this::isIgnored);

    ImportProgress progress =
        new ImportProgress(check.getRowCount(), check.getTotal(), this::printNotice);
    if (isDryRun) {
      importFile.processValidRows(format::predictOutcomes, progress::recordOutcome);
    }
    if (check.getErrorCount() > 0) {
      throw new IllegalArgumentException(
          "nothing was imported, because of the errors above (%d in %s)"
              .formatted(check.getErrorCount(), file));
    }
    input.requireUnchanged();
    if (!isDryRun) {
      importRows(importFile, format, progress);
    }

    ImportProgress.Summary summary = progress.getSummary(isDryRun);
    output.printResult(summary, summary.formatTable(currency, format.isDebit()));
    if (summary.openRowCount() > 0) {
      throw new IllegalStateException(
          "%d of the rows are open, after a restore or for approval, and may still be applied, so keep their references and run the import again later; %d are refused; %s"
              .formatted(
                  summary.openRowCount(),
                  summary.refusedRowCount(),
                  isDryRun
                      ? "this is a prediction, and nothing was imported"
                      : "the others are imported"));
    }
    if (summary.refusedRowCount() > 0) {
      String message =
          isDryRun
              ? "the import would refuse %d of the rows"
              : "the import refused %d of the rows; the others are imported";
      throw new IllegalStateException(message.formatted(summary.refusedRowCount()));
    }
  }

  private void importRows(
      ImportFile<T> importFile, ImportFormat<T> format, ImportProgress progress) {
    try {
      importFile.processValidRows(format::importRows, progress::recordOutcome);
    } catch (IOException | ApiException e) {
      throw new IllegalStateException("the import is incomplete; run it again to finish it", e);
    }
  }

  private boolean isIgnored(String header) {
    return ignoresUnknownColumns || ignoredHeaders.stream().anyMatch(header::equalsIgnoreCase);
  }

  private ToLongFunction<String> createAmountParser(Currency currency) {
    Character separator = decimalSeparator;
    if (separator == null) {
      return currency::parseAmount;
    }
    Validation.check(
        separator == '.' || separator == ',',
        "--decimal-separator must be '.' or ','",
        separator.toString());
    return text -> currency.parseAmount(text, separator);
  }
}
