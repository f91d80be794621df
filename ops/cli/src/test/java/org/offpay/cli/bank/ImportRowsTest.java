package org.offpay.cli.bank;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.admin.csv.PaddingRule;
import org.offpay.api.Currency;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.bank.BatchItem;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.policy.Policy;
import org.offpay.protocol.WalletId;

class ImportRowsTest {
  private static final Currency CURRENCY = Policy.DEFAULT.currency();

  @Test
  void processValidRows_fileChangedAfterItWasOpened_readsTheOriginalRows(@TempDir Path directory)
      throws IOException {
    Path path =
        Files.writeString(
            directory.resolve("rows.csv"), "wallet_reference,amount,reference\nann,1,checked\n");
    List<String> references = new ArrayList<>();
    try (InputCopy input = InputCopy.create(path)) {
      ImportFile<TransactionRequest> file =
          new ImportFile<>(
              input,
              PaddingRule.REFUSE,
              new DepositImportFormat(null),
              CURRENCY,
              CURRENCY::parseAmount);
      Files.writeString(path, "ann,999,unchecked\n", StandardOpenOption.APPEND);

      file.processValidRows(
          rows -> rows, (row, lineNumber) -> references.add(row.externalReference()));

      assertThat(references).containsExactly("checked");
      assertThatThrownBy(input::requireUnchanged).hasMessageContaining("changed");
    }
  }

  @Test
  void getSummary_repeatedAndOpenPayouts_countsWhatThisRunWithdrew() {
    ImportProgress progress = new ImportProgress(3, 150, notice -> {});
    RowOutcome planned = new RowOutcome(false, -50, null);
    BatchItem<Transaction> repeated =
        new BatchItem<>(
            new Transaction(
                new WalletId(1), "a", Transaction.TransactionType.WITHDRAWAL, 50, 1, true),
            null);

    progress.recordOutcome(planned.withAnswer(repeated), 2);
    progress.recordOutcome(RowOutcome.UNCHANGED.withAnswer(repeated), 3);
    progress.recordOutcome(
        planned.withAnswer(new BatchItem<>(null, Problem.of(ErrorCode.WRITE_OPEN, "no funds"))), 4);

    assertThat(progress.getSummary(false))
        .isEqualTo(new ImportProgress.Summary(false, 3, 150, 0, 0, 0, 1, 50, 0, 1));
  }
}
