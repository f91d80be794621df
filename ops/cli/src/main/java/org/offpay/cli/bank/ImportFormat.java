package org.offpay.cli.bank;

import java.io.IOException;
import java.util.List;

/**
 * One kind of import file: its columns, and what its rows do in the ledger.
 *
 * @param <T> a parsed row
 */
interface ImportFormat<T> extends RowFormat<T> {
  /** Returns whether the amounts leave the wallets. */
  default boolean isDebit() {
    return false;
  }

  /** Applies {@code rows}, and returns an outcome for each. */
  List<RowOutcome> importRows(List<T> rows) throws IOException;

  /** Returns what {@link #importRows} would return, using reads only. */
  List<RowOutcome> predictOutcomes(List<T> rows) throws IOException;
}
