package org.offpay.admin.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.offpay.api.Validation;

/**
 * A CSV file whose header and separator have been found: the header is the first row that names all
 * required columns under the separator that gives it the most cells. Rows above it, and empty rows,
 * are skipped.
 */
public final class CsvTable {
  private static final String SEPARATORS = ",;\t|";
  private static final int MAX_TITLE_ROWS = 50;

  private final Path file;
  private final Path content;
  private final PaddingRule paddingRule;
  private final char separator;
  private final CsvRecord header;
  private final Map<String, Integer> indexesByColumn = new HashMap<>();
  private int columnCount;

  private CsvTable(
      Path file,
      Path content,
      PaddingRule paddingRule,
      char separator,
      CsvRecord header,
      List<Column> columns) {
    this.content = content;
    this.paddingRule = paddingRule;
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
    requireFile(file);
    return open(file, file, columns, PaddingRule.REFUSE);
  }

  /** As {@link #open(Path, List)}, but reads {@code content}, a copy of {@code file}. */
  public static CsvTable open(
      Path file, Path content, List<Column> columns, PaddingRule paddingRule) throws IOException {
    List<Column> required = columns.stream().filter(Column::isRequired).toList();
    CsvRecord header = null;
    char separator = 0;
    for (int index = 0; index < SEPARATORS.length(); index++) {
      CsvRecord candidate = findHeader(content, SEPARATORS.charAt(index), required).orElse(null);
      if (candidate != null
          && (header == null || candidate.getFieldCount() > header.getFieldCount())) {
        header = candidate;
        separator = SEPARATORS.charAt(index);
      }
    }
    if (header == null) {
      throw new IllegalArgumentException(
          "%s: expected a CSV file in UTF-8 with a header row that names the columns %s"
              .formatted(file, required));
    }
    return new CsvTable(file, content, paddingRule, separator, header, columns);
  }

  /** Throws {@code IllegalArgumentException} unless {@code file} is a regular file. */
  public static void requireFile(Path file) {
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(file + " does not exist or is not a regular file");
    }
  }

  /** Returns the non-empty rows above the header. */
  public List<CsvRow> listTitleRows() throws IOException {
    try (CsvReader<CsvRecord> reader = openReader(content, separator)) {
      return reader.stream()
          .takeWhile(record -> record.getStartingLineNumber() < header.getStartingLineNumber())
          .filter(record -> hasText(record.getFields(), 0))
          .map(record -> createRow(record, false))
          .toList();
    }
  }

  /** Returns the header of {@code column} as the file spells it; empty if the file lacks it. */
  public String getHeader(Column column) {
    return createRow(header, false).getCell(column);
  }

  private CsvRow createRow(CsvRecord record, boolean followsEmptyRow) {
    return new CsvRow(
        record.getStartingLineNumber(),
        record.getFields(),
        followsEmptyRow,
        indexesByColumn,
        header.getFields(),
        paddingRule);
  }

  public boolean hasColumn(Column column) {
    return indexesByColumn.containsKey(column.name());
  }

  /**
   * Returns the columns that match no {@link Column} and have text in one of {@code rows}. Each is
   * named by its header or, if that is empty, by its position, as in {@code #3}.
   */
  public List<String> findUnknownColumns(List<CsvRow> rows) {
    return IntStream.range(0, columnCount)
        .filter(index -> !indexesByColumn.containsValue(index))
        .filter(index -> rows.stream().anyMatch(row -> hasTextAt(row.cells(), index)))
        .mapToObj(
            index ->
                hasTextAt(header.getFields(), index)
                    ? CsvRow.stripSpaces(header.getField(index))
                    : "#" + (index + 1))
        .toList();
  }

  /** Streams the rows. An {@code IllegalArgumentException} gains the file and the line. */
  public void readRows(Consumer<CsvRow> consumer) throws IOException {
    scanRows(
        row -> {
          try {
            checkLayout(row);
            consumer.accept(row);
          } catch (IllegalArgumentException error) {
            throw new IllegalArgumentException(
                file + ", line " + row.lineNumber() + ": " + error.getMessage(), error);
          }
        });
  }

  /** Streams the rows without {@link #checkLayout}. */
  void scanRows(Consumer<CsvRow> consumer) throws IOException {
    boolean followsEmptyRow = false;
    try (CsvReader<CsvRecord> reader = openReader(content, separator)) {
      for (CsvRecord record : reader) {
        long lineNumber = record.getStartingLineNumber();
        List<String> cells = record.getFields();
        if (lineNumber > header.getStartingLineNumber()
            && hasText(cells, 0)
            && !repeatsHeader(cells)) {
          consumer.accept(createRow(record, followsEmptyRow));
        }
        followsEmptyRow = !hasText(cells, 0);
      }

    } catch (CsvParseException e) {
      throw new IllegalArgumentException(
          file + " has a misplaced or unclosed quote: " + e.getMessage(), e);
    }
  }

  /** Concatenated files repeat it, perhaps with a byte order mark or in another letter case. */
  private boolean repeatsHeader(List<String> cells) {
    return cells.size() == header.getFieldCount()
        && IntStream.range(0, cells.size())
            .allMatch(
                index ->
                    Column.normalizeHeader(cells.get(index))
                        .equals(Column.normalizeHeader(header.getField(index))));
  }

  private void assignColumn(int index, String text, List<Column> columns) {
    Optional<Column> column =
        columns.stream().filter(known -> known.matchesHeader(text)).findFirst();
    if (column.isPresent() && indexesByColumn.put(column.get().name(), index) != null) {
      throw new IllegalArgumentException(
          "%s: '%s' is a second header for the column %s".formatted(file, text, column.get()));
    }
  }

  /** Throws {@code IllegalArgumentException} if the cells of {@code row} do not fit the header. */
  public void checkLayout(CsvRow row) {
    List<String> cells = row.cells();
    if (columnCount > 1 && !hasText(cells, 1) && (cells.size() == 1 || row.followsEmptyRow())) {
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
      if (hasTextAt(cells, index)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasTextAt(List<String> cells, int index) {
    return index < cells.size() && !CsvRow.stripSpaces(cells.get(index)).isEmpty();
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
