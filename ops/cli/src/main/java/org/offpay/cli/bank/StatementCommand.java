package org.offpay.cli.bank;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.Currency;
import org.offpay.api.Validation;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.StatementCsv;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementPage;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.api.snapshot.SnapshotRow;
import org.offpay.cli.common.OutputOption;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints a wallet's statement, and checks it against a snapshot on request. */
@Command(name = "statement", description = "Print a wallet's statement as CSV or JSON Lines.")
final class StatementCommand extends BankApiCommand {
  @Parameters(paramLabel = "WALLET", description = BankSession.WALLET_DESCRIPTION)
  private String walletText;

  @ArgGroup private Extent extent = new Extent();

  @Mixin private StatementFilter filter;

  @Option(names = "--json", description = "Print JSON Lines instead of CSV.")
  private boolean isJson;

  private long balanceChange;
  private long escrowChange;
  private boolean isTruncated;

  static final class Extent {
    @Option(
        names = "--cursor",
        paramLabel = "CURSOR",
        description = "Continue an earlier statement.")
    private @Nullable String cursor;

    @Option(
        names = "--reconcile",
        description = "End at a new snapshot, and check that the entries sum to the wallet's row.")
    private boolean isReconciled;
  }

  @Override
  protected void runCommand(BankSession bank) throws IOException {
    WalletId wallet = bank.resolveWallet(walletText).wallet();
    Cursor start = extent.cursor == null ? null : Cursor.parse(extent.cursor);
    StatementQuery unfiltered = StatementQuery.of(start, Validation.MAX_BATCH_SIZE);
    StatementQuery query = filter.applyTo(unfiltered, bank, wallet);
    if (extent.isReconciled && !query.equals(unfiltered.withOrder(query.order()))) {
      throw new IllegalArgumentException(
          "--reconcile needs the whole statement; omit --from, --to and --device");
    }
    Snapshot snapshot = extent.isReconciled ? bank.executeScan(BankCalls.takeSnapshot()) : null;
    // The row is read first, because a long statement can outlast its snapshot.
    SnapshotRow row =
        snapshot == null
            ? null
            : bank.executeScan(BankCalls.exportSnapshot(snapshot.epoch(), wallet, 1)).rows().get(0);

    writeOutput(isJson ? "" : StatementCsv.HEADER);
    Cursor end =
        bank.readStatement(
            wallet,
            query.withUntil(snapshot == null ? null : snapshot.feedCursor()),
            page -> printPage(page, bank.getCurrency()));
    printNotice(
        "Balance change %s, escrow change %s. Continue with --cursor %s"
            .formatted(bank.formatAmount(balanceChange), bank.formatAmount(escrowChange), end));
    if (isTruncated) {
      printNotice("Earlier entries are past retention.");
    }
    if (row != null) {
      reconcileRow(bank, row);
    }
  }

  private void printPage(StatementPage page, Currency currency) throws IOException {
    writeOutput(
        isJson
            ? OutputOption.formatJsonLines(page.entries())
            : StatementCsv.formatRows(page.entries(), currency));
    isTruncated |= page.truncated();
    for (StatementEntry entry : page.entries()) {
      balanceChange += entry.balanceChange();
      escrowChange += entry.escrowChange();
    }
  }

  private void reconcileRow(BankSession bank, SnapshotRow row) {
    String closing =
        "balance %s, escrow %s"
            .formatted(bank.formatAmount(row.balance()), bank.formatAmount(row.escrow()));
    if (isTruncated) {
      printNotice(
          "Closing %s. Carried forward: balance %s, escrow %s."
              .formatted(
                  closing,
                  bank.formatAmount(row.balance() - balanceChange),
                  bank.formatAmount(row.escrow() - escrowChange)));
    } else if (row.balance() == balanceChange && row.escrow() == escrowChange) {
      printNotice("Reconciled with the ledger: " + closing + ".");
    } else {
      throw new IllegalStateException("the entries do not sum to the ledger's " + closing);
    }
  }
}
