package org.offpay.cli.bank.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.offpay.api.Validation;

/**
 * A CSV file whose header and separator have been found: the header is the first row that names all
 * required columns under some separator. Rows above it, and empty rows, are skipped.
 */
public final class CsvTable {
  private static final String SEPARATORS = ",;\t|";
  private static final int MAX_TITLE_ROWS = 50;

  private final Path file;
  private final char separator;
  private final CsvRecord header;
  private final Map<String, Integer> indexesByColumn = new HashMap<>();
  private final List<String> unknownHeaders = new ArrayList<>();
  private int columnCount;

  private CsvTable(Path file, char separator, CsvRecord header, List<Column> columns) {
    this.file = file;
    this.separator = separator;
    this.header = header;
    for (int index = 0; index < header.getFieldCount(); index++) {
      String text = CsvRow.stripSpaces(header.getField(index));
      if (!text.isEmpty()) {
        columnCount = index + 1;
        assignColumn(index, text, columns);
      }
    }
  }

  /** Finds the header of {@code file}, which is UTF-8 unless it has a byte order mark. */
  public static CsvTable open(Path file, List<Column> columns) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(file + " does not exist or is not a regular file");
    }
    List<Column> required = columns.stream().filter(Column::isRequired).toList();
    for (int index = 0; index < SEPARATORS.length(); index++) {
      Optional<CsvRecord> header = findHeader(file, SEPARATORS.charAt(index), required);
      if (header.isPresent()) {
        return new CsvTable(file, SEPARATORS.charAt(index), header.get(), columns);
      }
    }
    throw new IllegalArgumentException(
        "%s: expected a CSV file in UTF-8 with a header row that names the columns %s"
            .formatted(file, required));
  }

  public boolean hasColumn(Column column) {
    return indexesByColumn.containsKey(column.name());
  }

  /** Returns the headers that match no column. */
  public List<String> getUnknownHeaders() {
    return unknownHeaders;
  }

  /** Runs {@code step}. An {@code IllegalArgumentException} gains the file and the line. */
  public void runForLine(long lineNumber, Runnable step) {
    try {
      step.run();
    } catch (IllegalArgumentException error) {
      throw new IllegalArgumentException(
          file + ", line " + lineNumber + ": " + error.getMessage(), error);
    }
  }

  /** Applies {@code parser} to each row, with errors as in {@link #runForLine}. */
  public <R> List<R> parseRows(List<CsvRow> rows, Function<CsvRow, R> parser) {
    List<R> results = new ArrayList<>(rows.size());
    for (CsvRow row : rows) {
      runForLine(row.lineNumber(), () -> results.add(parser.apply(row)));
    }
    return results;
  }

  /** Streams the rows, with errors as in {@link #runForLine}. */
  public void readRows(Consumer<CsvRow> consumer) throws IOException {
    scanRows(row -> runForLine(row.lineNumber(), () -> consumer.accept(row)));
  }

  void scanRows(Consumer<CsvRow> consumer) throws IOException {

    boolean followsEmptyRow = false;
    try (CsvReader<CsvRecord> reader = openReader(file, separator)) {
      for (CsvRecord record : reader) {
        long lineNumber = record.getStartingLineNumber();
        List<String> cells = record.getFields();
        if (lineNumber > header.getStartingLineNumber()
            && hasText(cells, 0)
            && !cells.equals(header.getFields())) {
          boolean isAfterGap = followsEmptyRow;
          runForLine(lineNumber, () -> checkCells(cells, isAfterGap));
          consumer.accept(new CsvRow(lineNumber, cells, indexesByColumn));
        }
        followsEmptyRow = !hasText(cells, 0);
      }

    } catch (CsvParseException e) {
      throw new IllegalArgumentException(
          file + " has a misplaced or unclosed quote: " + e.getMessage(), e);
    }
  }

  private void assignColumn(int index, String text, List<Column> columns) {
    Optional<Column> column =
        columns.stream().filter(known -> known.matchesHeader(text)).findFirst();
    if (column.isEmpty()) {
      unknownHeaders.add(text);
    } else if (indexesByColumn.put(column.get().name(), index) != null) {
      throw new IllegalArgumentException(
          "%s: '%s' is a second header for the column %s".formatted(file, text, column.get()));
    }
  }

  private void checkCells(List<String> cells, boolean followsEmptyRow) {
    if (columnCount > 1 && !hasText(cells, 1) && (cells.size() == 1 || followsEmptyRow)) {
      throw new IllegalArgumentException(
          "'%s' may be a note or a row; remove it, or fill in the row"
              .formatted(Validation.abbreviate(cells.get(0))));
    }
    if (hasText(cells, columnCount)) {
      throw new IllegalArgumentException(
          "the row has more cells than the header's %d; quote values that contain '%s'"
              .formatted(columnCount, separator));
    }
  }

  private static boolean hasText(List<String> cells, int fromIndex) {
    for (int index = fromIndex; index < cells.size(); index++) {
      if (!CsvRow.stripSpaces(cells.get(index)).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private static Optional<CsvRecord> findHeader(Path file, char separator, List<Column> required)
      throws IOException {
    try (CsvReader<CsvRecord> reader = openReader(file, separator)) {
      return reader.stream()
          .limit(MAX_TITLE_ROWS + 1)
          .filter(
              record ->
                  required.stream()
                      .allMatch(
                          column -> record.getFields().stream().anyMatch(column::matchesHeader)))
          .findFirst();
    } catch (CsvParseException e) {
      // Quoted cells do not parse under the wrong separator.
      return Optional.empty();
    }
  }

  private static CsvReader<CsvRecord> openReader(Path file, char separator) throws IOException {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .detectBomHeader(true)
        .skipEmptyLines(false)
        .trimWhitespacesAroundQuotes(true)
        .allowUnclosedQuote(false)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .ofCsvRecord(file);
  }
}
