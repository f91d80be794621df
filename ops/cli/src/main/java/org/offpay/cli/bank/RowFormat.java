package org.offpay.cli.bank;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.csv.Column;
import org.offpay.admin.csv.CsvRow;

/**
 * The columns of one kind of input file, and how its rows are parsed.
 *
 * @param <T> a parsed row
 */
interface RowFormat<T> {
  List<Column> getColumns();

  /** Returns the one of {@link #getColumns} that holds a row's amount, if the file moves money. */
  @Nullable Column getAmountColumn();

  /** Returns the one of {@link #getColumns} that holds the reference of the row itself. */
  Column getReferenceColumn();

  T parseRow(CsvRow row, long amount);

  /** Describes what the bank identifies the row by. Two rows of a file must not share it. */
  String describeKey(T row);
}
