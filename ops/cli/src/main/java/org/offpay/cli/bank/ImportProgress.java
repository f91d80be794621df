package org.offpay.cli.bank;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Currency;
import org.offpay.api.Problem;
import org.offpay.api.Validation;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.RegisteredWallet;
import org.offpay.api.bank.Transaction;
import org.offpay.cli.common.TextTable;
import org.offpay.protocol.Protocol;

/** Counts what an import read and what the bank did with it. Thread-safe. */
final class ImportProgress {
  private static final long ROWS_PER_NOTICE = 1_000_000;

  private final Consumer<String> noticePrinter;
  private long rowCount;
  private long sentRowCount;
  private long fileTotal;
  private long newWalletCount;
  private long newDepositCount;
  private long newDepositTotal;
  private long refusedRowCount;

  /** The result. Rows that an earlier run or attempt applied are not new. */
  record Summary(
      long rowCount,
      long fileTotal,
      long newWalletCount,
      long newDepositCount,
      long newDepositTotal,
      long refusedRowCount) {
    TextTable formatTable(Currency currency) {
      return new TextTable(
              "Rows in the file", String.valueOf(rowCount), currency.formatAmount(fileTotal))
          .addRow("New wallets", newWalletCount, "")
          .addRow("New deposits", newDepositCount, currency.formatAmount(newDepositTotal))
          .addRow("Refused rows", refusedRowCount, "");
    }
  }

  ImportProgress(Consumer<String> noticePrinter) {
    this.noticePrinter = noticePrinter;
  }

  synchronized void recordRow(long amount) {
    rowCount++;
    fileTotal += amount;
    Protocol.requireRange(
        "the sum of the amounts in minor units", fileTotal, 0, Validation.MAX_AMOUNT);
  }

  synchronized void recordRegistration(long lineNumber, BatchItem<RegisteredWallet> item) {
    recordRefusal(lineNumber, item.problem());
    RegisteredWallet wallet = item.result();
    if (wallet != null && !wallet.repeated()) {
      newWalletCount++;
    }
  }

  synchronized void recordDeposit(long lineNumber, BatchItem<Transaction> item) {
    recordRefusal(lineNumber, item.problem());
    Transaction deposit = item.result();
    if (deposit != null && !deposit.repeated()) {
      newDepositCount++;
      newDepositTotal += deposit.amount();
    }
  }

  synchronized void recordSentRows(int batchSize) {
    sentRowCount += batchSize;
    if (sentRowCount % ROWS_PER_NOTICE < batchSize) {
      noticePrinter.accept("Sent " + sentRowCount + " of " + rowCount + " rows");
    }
  }

  synchronized Summary getSummary() {
    return new Summary(
        rowCount, fileTotal, newWalletCount, newDepositCount, newDepositTotal, refusedRowCount);
  }

  private void recordRefusal(long lineNumber, @Nullable Problem problem) {
    if (problem != null) {
      refusedRowCount++;
      noticePrinter.accept("line " + lineNumber + ": " + problem.code() + ": " + problem.detail());
    }
  }
}
