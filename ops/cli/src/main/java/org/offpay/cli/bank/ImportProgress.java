package org.offpay.cli.bank;

import java.util.function.Consumer;
import org.offpay.api.Currency;
import org.offpay.api.ErrorCode;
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
  private long newPayoutCount;
  private long newPayoutTotal;
  private long refusedRowCount;
  private long openRowCount;

  /** The result, or a dry run's prediction. Rows that an earlier run applied are not new. */
  record Summary(
      boolean dryRun,
      long rowCount,
      long fileTotal,
      long newWalletCount,
      long newDepositCount,
      long newDepositTotal,
      long newPayoutCount,
      long newPayoutTotal,
      long refusedRowCount,
      long openRowCount) {
    TextTable formatTable(Currency currency, boolean isDebit) {
      String suffix = dryRun ? " (dry run)" : "";
      TextTable table =
          new TextTable(
              "Rows in the file", String.valueOf(rowCount), currency.formatAmount(fileTotal));
      if (isDebit) {
        table.addRow("New payouts" + suffix, newPayoutCount, currency.formatAmount(newPayoutTotal));
      } else {
        table
            .addRow("New wallets" + suffix, newWalletCount, "")
            .addRow(
                "New deposits" + suffix, newDepositCount, currency.formatAmount(newDepositTotal));
      }
      if (openRowCount > 0) {
        table.addRow("Open rows", openRowCount, "");
      }
      return table.addRow("Refused rows" + suffix, refusedRowCount, "");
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
    if (outcome.balanceChange() > 0) {
      newDepositCount++;
      newDepositTotal += outcome.balanceChange();
    } else if (outcome.balanceChange() < 0) {
      newPayoutCount++;
      newPayoutTotal -= outcome.balanceChange();
    }
    Problem refusal = outcome.refusal();
    if (refusal != null) {
      if (refusal.hasCode(ErrorCode.WRITE_OPEN) || refusal.hasCode(ErrorCode.APPROVAL_REQUIRED)) {
        openRowCount++;
      } else {
        refusedRowCount++;
      }
      noticePrinter.accept(describeRefusal(refusal, lineNumber));
    }
    if (++processedRowCount % ROWS_PER_NOTICE == 0) {
      noticePrinter.accept("Processed " + processedRowCount + " of " + rowCount + " rows");
    }
  }

  static String describeRefusal(Problem refusal, long lineNumber) {
    return "line " + lineNumber + ": " + refusal.code() + ": " + refusal.detail();
  }

  Summary getSummary(boolean isDryRun) {
    return new Summary(
        isDryRun,
        rowCount,
        fileTotal,
        newWalletCount,
        newDepositCount,
        newDepositTotal,
        newPayoutCount,
        newPayoutTotal,
        refusedRowCount,
        openRowCount);
  }
}
