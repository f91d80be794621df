package org.offpay.cli.bank;

import java.io.IOException;
import java.util.List;
import org.offpay.admin.csv.Column;
import org.offpay.admin.csv.CsvRow;

/**
 * One kind of import file: its columns, and what its rows do in the ledger.
 *
 * @param <T> a parsed row
 */
interface ImportFormat<T> {
  List<Column> getColumns();

  /** Returns the one of {@link #getColumns} that holds the amount that a row credits. */
  Column getAmountColumn();

  T parseRow(CsvRow row, long amount);

  /** Describes what the bank identifies the row by. Two rows of a file must not share it. */
  String describeKey(T row);

  /** Applies {@code rows}, and returns an outcome for each. */
  List<RowOutcome> importRows(List<T> rows) throws IOException;

  /** Returns what {@link #importRows} would return, using reads only. */
  List<RowOutcome> predictOutcomes(List<T> rows) throws IOException;
}
