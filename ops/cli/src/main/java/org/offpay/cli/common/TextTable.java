package org.offpay.cli.common;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A table of left-aligned columns for terminal output. */
public final class TextTable {
  private static final int COLUMN_GAP = 2;

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] columnWidths;

  public TextTable(String... headers) {
    columnWidths = new int[headers.length];
    addRow((Object[]) headers);
  }

  /** Appends a row with one cell for each header. */
  public TextTable addRow(Object... cells) {
    if (cells.length != columnWidths.length) {
      throw new IllegalArgumentException(
          "row has " + cells.length + " cells, expected " + columnWidths.length);
    }
    List<String> row = Arrays.stream(cells).map(String::valueOf).toList();
    for (int column = 0; column < columnWidths.length; column++) {
      columnWidths[column] = Math.max(columnWidths[column], row.get(column).length());
    }
    rows.add(row);
    return this;
  }

  /** Formats and removes the rows so far. Later rows get columns that are at least as wide. */
  public String drainRows() {
    String text = toString();
    rows.clear();
    return text;
  }

  /** Returns the header and the rows, each ended by a newline. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < columnWidths.length; column++) {
        String cell = row.get(column);
        line.append(cell).append(" ".repeat(columnWidths[column] - cell.length() + COLUMN_GAP));
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }
}
