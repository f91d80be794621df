package org.offpay.cli.bank;

import java.util.function.Consumer;
import org.offpay.api.Currency;
import org.offpay.api.Problem;
import org.offpay.cli.common.TextTable;

/** Counts the outcomes of an import's rows, and prints each refusal. */
final class ImportProgress {
  private static final long ROWS_PER_NOTICE = 1_000_000;

  private final long rowCount;
  private final long fileTotal;
  private final Consumer<String> noticePrinter;
  private long processedRowCount;
  private long newWalletCount;
  private long newDepositCount;
  private long newDepositTotal;
  private long refusedRowCount;

  /** The result, or a dry run's prediction. Rows that an earlier attempt applied are not new. */
  record Summary(
      boolean dryRun,
      long rowCount,
      long fileTotal,
      long newWalletCount,
      long newDepositCount,
      long newDepositTotal,
      long refusedRowCount) {
    TextTable formatTable(Currency currency) {
      String suffix = dryRun ? " (dry run)" : "";
      return new TextTable(
              "Rows in the file", String.valueOf(rowCount), currency.formatAmount(fileTotal))
          .addRow("New wallets" + suffix, newWalletCount, "")
          .addRow("New deposits" + suffix, newDepositCount, currency.formatAmount(newDepositTotal))
          .addRow("Refused rows" + suffix, refusedRowCount, "");
    }
  }

  ImportProgress(long rowCount, long fileTotal, Consumer<String> noticePrinter) {
    this.rowCount = rowCount;
    this.fileTotal = fileTotal;
    this.noticePrinter = noticePrinter;
  }

  void recordOutcome(RowOutcome outcome, long lineNumber) {
    if (outcome.isNewWallet()) {
      newWalletCount++;
    }
    if (outcome.newDepositAmount() > 0) {
      newDepositCount++;
      newDepositTotal += outcome.newDepositAmount();
    }
    Problem refusal = outcome.refusal();
    if (refusal != null) {
      refusedRowCount++;
      noticePrinter.accept("line " + lineNumber + ": " + refusal.code() + ": " + refusal.detail());
    }
    if (++processedRowCount % ROWS_PER_NOTICE == 0) {
      noticePrinter.accept("Processed " + processedRowCount + " of " + rowCount + " rows");
    }
  }

  Summary getSummary(boolean isDryRun) {
    return new Summary(
        isDryRun,
        rowCount,
        fileTotal,
        newWalletCount,
        newDepositCount,
        newDepositTotal,
        refusedRowCount);
  }
}
