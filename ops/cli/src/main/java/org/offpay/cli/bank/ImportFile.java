package org.offpay.cli.bank;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.csv.BatchPipeline;
import org.offpay.admin.csv.Column;
import org.offpay.admin.csv.CsvRow;
import org.offpay.admin.csv.CsvTable;
import org.offpay.admin.csv.PaddingRule;
import org.offpay.api.Currency;
import org.offpay.api.Validation;

/**
 * Parses the rows of an import file, in concurrent batches.
 *
 * @param <T> a parsed row
 */
final class ImportFile<T> {
  private static final Column CURRENCY = Column.optional("currency");

  private static final Pattern CURRENCY_SYMBOL = Pattern.compile("\\p{Sc}");

  private final CsvTable table;
  private final RowFormat<T> format;
  private final Currency currency;
  private final ToLongFunction<String> amountParser;

  /** Has either a value or an error. The amount is 0 if it is absent or malformed. */
  record ParsedRow<T>(long lineNumber, long amount, @Nullable T value, @Nullable String error) {}

  /** Returns an outcome for each of a batch of rows. */
  interface RowProcessor<T, R> {
    List<R> processRows(List<T> rows) throws IOException;
  }

  private record ProcessedBatch<T, R>(List<ParsedRow<T>> rows, List<R> outcomes) {}

  ImportFile(
      InputCopy input,
      PaddingRule paddingRule,
      RowFormat<T> format,
      Currency currency,
      ToLongFunction<String> amountParser)
      throws IOException {
    List<Column> columns = new ArrayList<>(format.getColumns());
    columns.add(CURRENCY);
    this.table = CsvTable.open(input.original(), input.path(), columns, paddingRule);
    this.format = format;
    this.currency = currency;
    this.amountParser = amountParser;
    Column amountColumn = format.getAmountColumn();
    String header = amountColumn == null ? "" : table.getHeader(amountColumn);
    Validation.check(
        CURRENCY_SYMBOL
            .matcher(header)
            .results()
            .allMatch(symbol -> currency.hasUnit(symbol.group())),
        "the header's currency must be " + currency.code(),
        header);
  }

  CsvTable getTable() {
    return table;
  }

  RowFormat<T> getFormat() {
    return format;
  }

  ParsedRow<T> parseRow(CsvRow row) {
    long amount = 0;
    try {
      table.checkLayout(row);
      amount = parseAmount(row);
      return new ParsedRow<>(row.lineNumber(), amount, format.parseRow(row, amount), null);
    } catch (IllegalArgumentException error) {
      return new ParsedRow<>(row.lineNumber(), amount, null, error.getMessage());
    }
  }

  /** Passes the outcome and line number of each well-formed row to {@code consumer}, in order. */
  <R> void processValidRows(RowProcessor<T, R> processor, ObjLongConsumer<R> consumer)
      throws IOException {
    try {
      BatchPipeline.processTable(
          table,
          rows -> processBatch(rows, processor),
          batch -> {
            for (int index = 0; index < batch.rows().size(); index++) {
              consumer.accept(batch.outcomes().get(index), batch.rows().get(index).lineNumber());
            }
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private <R> ProcessedBatch<T, R> processBatch(List<CsvRow> rows, RowProcessor<T, R> processor) {
    List<ParsedRow<T>> validRows =
        rows.stream().map(this::parseRow).filter(row -> row.value() != null).toList();
    List<T> values = validRows.stream().map(ParsedRow::value).toList();
    try {
      return new ProcessedBatch<>(
          validRows, values.isEmpty() ? List.of() : processor.processRows(values));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long parseAmount(CsvRow row) {
    Column column = format.getAmountColumn();
    if (column == null) {
      return 0;
    }
    String text = row.getCell(column);
    long amount = text.isEmpty() && !column.isRequired() ? 0 : amountParser.applyAsLong(text);
    String code = row.getCell(CURRENCY);
    if (!code.isEmpty() || (amount > 0 && table.hasColumn(CURRENCY))) {
      Validation.check(
          code.equalsIgnoreCase(currency.code()), "currency must be " + currency.code(), code);
    }
    return amount;
  }
}
