package org.offpay.cli.bank;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.csv.BatchPipeline;
import org.offpay.admin.csv.Column;
import org.offpay.admin.csv.CsvRow;
import org.offpay.admin.csv.CsvTable;
import org.offpay.api.Currency;
import org.offpay.protocol.crypto.Sha256;

/**
 * Finds and prints every error that an import file has by itself, without the ledger.
 *
 * @param <T> a parsed row
 */
final class ImportFileCheck<T> {
  /** Also matches ambiguous, negative and foreign amounts, but no date. */
  private static final Pattern AMOUNT_SHAPE =
      Pattern.compile("(?!\\d+\\.\\d\\d?\\.)\\D{0,5}\\d[\\d.,'’\\h]*+\\D{0,4}");

  private static final int MAX_LISTED_TOTAL_COUNT = 10;

  private final ImportFile<T> file;
  private final boolean allowsSharedReferences;
  private final Consumer<String> errorPrinter;
  private final Long2LongOpenHashMap linesByKeyDigest = new Long2LongOpenHashMap();
  private final Long2LongOpenHashMap linesByReferenceDigest = new Long2LongOpenHashMap();
  private final LongSet sharedReferenceDigests = new LongOpenHashSet();
  private final Set<String> unknownColumns = new LinkedHashSet<>();
  private final RowAmounts amounts = new RowAmounts();
  private long rowCount;
  private long errorCount;

  /** 64 bits of a digest stand for each text, so millions of rows take little memory. */
  private record KeyedRow<T>(
      ImportFile.ParsedRow<T> row,
      long keyDigest,
      String reference,
      long referenceDigest,
      boolean hasTotalLabel) {}

  private record KeyedBatch<T>(List<KeyedRow<T>> rows, List<String> unknownColumns) {}

  ImportFileCheck(
      ImportFile<T> file, boolean allowsSharedReferences, Consumer<String> errorPrinter) {
    this.file = file;
    this.allowsSharedReferences = allowsSharedReferences;
    this.errorPrinter = errorPrinter;
  }

  /** Reads the file. The other methods use what this one has read. */
  void checkRows() throws IOException {
    CsvTable table = file.getTable();
    table.listTitleRows().forEach(this::checkTitleRow);
    BatchPipeline.processTable(
        table,
        rows ->
            new KeyedBatch<>(
                rows.stream().map(this::parseRow).toList(), table.findUnknownColumns(rows)),
        batch -> {
          batch.rows().forEach(this::recordRow);
          unknownColumns.addAll(batch.unknownColumns());
        });
    if (rowCount == 0) {
      reportError("the file has no rows below its header");
    }
  }

  /** A matching control total proves that no row of totals is counted as a credit. */
  void checkTotal(@Nullable Long expectedTotal, Currency currency) {
    if (expectedTotal == null) {
      List<Long> lineNumbers = amounts.findLinesWithTotals();
      lineNumbers.stream()
          .limit(MAX_LISTED_TOTAL_COUNT)
          .forEach(lineNumber -> reportError(lineNumber, "the amount is the sum of other rows"));
      if (!lineNumbers.isEmpty()) {
        errorPrinter.accept(
            "Rows that may be totals: %d. Remove any that is one. To import real rows, pass the control total from the file's source as --expected-total; all rows add up to %s"
                .formatted(lineNumbers.size(), currency.formatAmount(getTotal())));
      }
    } else if (expectedTotal != getTotal()) {
      reportError(
          "the amounts add up to %s, but --expected-total is %s"
              .formatted(currency.formatAmount(getTotal()), currency.formatAmount(expectedTotal)));
    }
  }

  /**
   * An unknown column may change what an amount means, as a debit marker does, or be a misspelling
   * of an absent column.
   */
  void checkColumns(Predicate<String> isIgnored) {
    List<Column> absentColumns =
        file.getFormat().getColumns().stream()
            .filter(column -> !file.getTable().hasColumn(column))
            .toList();
    String renameAdvice =
        absentColumns.isEmpty() ? "" : "; if it is one of " + absentColumns + ", rename it";
    for (String header : unknownColumns) {
      if (!isIgnored.test(header)) {
        reportError(
            "the import would ignore the column '%1$s'. If every row is to be imported regardless of it, pass --ignore-column '%1$s'%2$s"
                .formatted(header, renameAdvice));
      }
    }
  }

  long getRowCount() {
    return rowCount;
  }

  long getTotal() {
    return amounts.getTotal();
  }

  long getErrorCount() {
    return errorCount;
  }

  /** Only an amount tells a row from a title, so any other skipped row is just announced. */
  private void checkTitleRow(CsvRow cells) {
    boolean hasRequiredCells =
        file.getFormat().getColumns().stream()
            .noneMatch(column -> column.isRequired() && cells.getCell(column).isEmpty());
    Column amountColumn = file.getFormat().getAmountColumn();
    boolean hasAmount =
        amountColumn != null && AMOUNT_SHAPE.matcher(cells.getCell(amountColumn)).matches();
    if (hasRequiredCells && hasAmount) {
      reportError(
          cells.lineNumber(),
          "the row has an amount, but is above the header; move it below the header, or remove it");
    } else if (hasRequiredCells) {
      errorPrinter.accept(
          "line " + cells.lineNumber() + ": skipped as a title, because it is above the header");
    }
  }

  private KeyedRow<T> parseRow(CsvRow cells) {
    boolean hasTotalLabel = cells.cells().stream().anyMatch(RowAmounts::isTotalLabel);
    ImportFile.ParsedRow<T> row = file.parseRow(cells);
    T value = row.value();
    if (value == null) {
      return new KeyedRow<>(row, 0, "", 0, hasTotalLabel);
    }
    String reference = cells.getIdentifier(file.getFormat().getReferenceColumn());
    return new KeyedRow<>(
        row,
        computeDigest(file.getFormat().describeKey(value)),
        reference,
        computeDigest(reference),
        hasTotalLabel);
  }

  private static long computeDigest(String text) {
    return ByteBuffer.wrap(Sha256.computeDigest(text.getBytes(UTF_8))).getLong();
  }

  private void recordRow(KeyedRow<T> keyed) {
    ImportFile.ParsedRow<T> row = keyed.row();
    rowCount++;
    amounts.addRow(row.lineNumber(), row.amount(), keyed.hasTotalLabel());
    T value = row.value();
    if (value == null) {
      reportError(row.lineNumber(), requireNonNull(row.error()));
      return;
    }
    long earlierLine = linesByKeyDigest.putIfAbsent(keyed.keyDigest(), row.lineNumber());
    if (earlierLine != 0) {
      reportError(
          row.lineNumber(),
          file.getFormat().describeKey(value) + " is also on line " + earlierLine);
    } else if (!allowsSharedReferences) {
      checkSharedReference(keyed);
    }
  }

  /** The ledger applies a reference once for each wallet, so it would accept both rows. */
  private void checkSharedReference(KeyedRow<T> keyed) {
    long lineNumber = keyed.row().lineNumber();
    long earlierLine = linesByReferenceDigest.putIfAbsent(keyed.referenceDigest(), lineNumber);
    if (earlierLine != 0 && sharedReferenceDigests.add(keyed.referenceDigest())) {
      reportError(
          lineNumber,
          "reference '%s' is also on line %d, for another wallet. If it names a batch and not one transfer, pass --shared-references"
              .formatted(keyed.reference(), earlierLine));
    }
  }

  private void reportError(long lineNumber, String message) {
    reportError("line " + lineNumber + ": " + message);
  }

  private void reportError(String message) {
    errorCount++;
    errorPrinter.accept(message);
  }
}
