package org.offpay.cli.bank;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.Currency;
import org.offpay.api.Validation;
import org.offpay.cli.bank.csv.BatchPipeline;
import org.offpay.cli.bank.csv.Column;
import org.offpay.cli.bank.csv.CsvRow;
import org.offpay.cli.bank.csv.CsvTable;
import org.offpay.cli.common.OutputOption;
import org.offpay.protocol.crypto.Sha256;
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
      names = "--ignore-unknown-columns",
      description = "Import even if an unknown header could be a misspelled column.")
  private boolean ignoresUnknownColumns;

  @Option(names = "--dry-run", description = "Check and sum the file without importing it.")
  private boolean isDryRun;

  @Mixin private OutputOption output;

  /** 64 bits of a digest stand for the key, so millions of rows take little memory. */
  private record CheckedRow(long lineNumber, String key, long keyDigest, long amount) {}

  abstract List<Column> getColumns();

  abstract T parseRow(CsvRow row, ToLongFunction<String> amountParser);

  abstract long getAmount(T row);

  /** Describes what the bank identifies the row by. Two rows of a file must not share it. */
  abstract String describeKey(T row);

  abstract void sendBatch(BankSession bank, List<T> rows, ImportProgress progress)
      throws IOException;

  @Override
  protected final void runCommand(BankSession bank) throws IOException {
    ToLongFunction<String> amountParser = createAmountParser(bank.getCurrency());
    CsvTable table = CsvTable.open(file, getColumns());
    checkHeaders(table);
    ImportProgress progress = new ImportProgress(this::printNotice);
    checkRows(table, amountParser, progress);
    if (!isDryRun) {
      BatchPipeline.processTable(
          table,
          rows ->
              sendRows(bank, table.parseRows(rows, row -> parseRow(row, amountParser)), progress),
          progress::recordSentRows);
    }
    ImportProgress.Summary summary = progress.getSummary();
    output.printResult(summary, summary.formatTable(bank.getCurrency()));
    if (summary.refusedRowCount() > 0) {
      throw new IllegalStateException(
          "the bank refused "
              + summary.refusedRowCount()
              + " of the rows; the others are imported");
    }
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

  private void checkHeaders(CsvTable table) {
    List<String> unknownHeaders = table.getUnknownHeaders();
    if (unknownHeaders.isEmpty()) {
      return;
    }
    List<Column> absentColumns =
        getColumns().stream().filter(column -> !table.hasColumn(column)).toList();
    if (!absentColumns.isEmpty() && !ignoresUnknownColumns) {
      throw new IllegalArgumentException(
          "%s has the unknown columns %s and lacks %s; rename them, or pass --ignore-unknown-columns"
              .formatted(file, unknownHeaders, absentColumns));
    }
    printNotice("Ignoring the columns " + unknownHeaders);
  }

  private void checkRows(
      CsvTable table, ToLongFunction<String> amountParser, ImportProgress progress)
      throws IOException {

    Long2LongOpenHashMap linesByKey = new Long2LongOpenHashMap();
    BatchPipeline.processTable(
        table,
        rows -> table.parseRows(rows, row -> checkRow(row, amountParser)),
        checkedRows -> {
          for (CheckedRow row : checkedRows) {
            table.runForLine(row.lineNumber(), () -> recordRow(row, linesByKey, progress));
          }
        });
    if (linesByKey.isEmpty()) {
      throw new IllegalArgumentException(file + " has no rows below its header");
    }
  }

  private CheckedRow checkRow(CsvRow row, ToLongFunction<String> amountParser) {
    T parsed = parseRow(row, amountParser);
    String key = describeKey(parsed);
    long keyDigest = ByteBuffer.wrap(Sha256.computeDigest(key.getBytes(UTF_8))).getLong();
    return new CheckedRow(row.lineNumber(), key, keyDigest, getAmount(parsed));
  }

  private static void recordRow(
      CheckedRow row, Long2LongOpenHashMap linesByKey, ImportProgress progress) {
    long earlierLine = linesByKey.put(row.keyDigest(), row.lineNumber());
    if (earlierLine != 0) {
      throw new IllegalArgumentException(row.key() + " is also on line " + earlierLine);
    }
    progress.recordRow(row.amount());
  }

  /** Returns the number of rows sent. */
  private int sendRows(BankSession bank, List<T> rows, ImportProgress progress) {
    try {
      sendBatch(bank, rows, progress);
      return rows.size();
    } catch (IOException | ApiException e) {
      throw new IllegalStateException("the import is incomplete; run it again to finish it", e);
    }
  }
}
