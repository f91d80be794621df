package org.offpay.cli.bank;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.offpay.admin.bank.BankSession;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementPage;
import org.offpay.api.history.StatementQuery;
import org.offpay.api.snapshot.Snapshot;
import org.offpay.api.snapshot.SnapshotRow;
import org.offpay.io.DurableFiles;

/**
 * Writes wallets' statements as camt.053 files, one for each page. The opening funds are those of
 * {@code snapshot} less every entry since the period's start.
 */
record CamtExport(BankSession bank, Snapshot snapshot, StatementPeriod period, Path directory) {
  /** The library holds a whole document in memory. */
  private static final int MAX_PAGE_ENTRIES = 10_000;

  private static final int THREAD_COUNT = 8;
  private static final int WALLETS_PER_NOTICE = 10_000;

  void writeStatements(List<SnapshotRow> wallets, Consumer<String> progressListener)
      throws IOException {
    DurableFiles.createDirectories(directory);
    ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
    try {
      for (int start = 0; start < wallets.size(); start += WALLETS_PER_NOTICE) {
        int end = Math.min(start + WALLETS_PER_NOTICE, wallets.size());
        wallets.subList(start, end).stream()
            .map(wallet -> CompletableFuture.runAsync(() -> writeStatement(wallet), threads))
            .toList()
            .forEach(CompletableFuture::join);
        progressListener.accept(
            "Wrote the statements of %d of %d wallets to %s"
                .formatted(end, wallets.size(), directory));
      }
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      threads.shutdownNow();
    }
  }

  private void writeStatement(SnapshotRow wallet) {
    try {
      PageWriter writer =
          new PageWriter(
              new CamtDocument(wallet, bank.requireConfirmedCurrency(), period),
              readOpeningFunds(wallet));
      bank.readStatement(wallet.wallet(), period.entries(), writer::addEntries);
      writer.writePage(/* isLast= */ true);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot export the statement of wallet " + wallet.wallet(), e);
    }
  }

  private long readOpeningFunds(SnapshotRow wallet) throws IOException {
    AtomicLong funds = new AtomicLong(wallet.balance() + wallet.escrow());
    StatementQuery entries = period.entries();
    bank.readStatement(
        wallet.wallet(),
        entries.withTimeRange(entries.fromMillis(), null).withUntil(snapshot.feedCursor()),
        page ->
            page.entries().forEach(entry -> funds.addAndGet(-CamtDocument.getFundsChange(entry))));
    return funds.get();
  }

  private final class PageWriter {
    private final CamtDocument document;
    private final List<StatementEntry> entries = new ArrayList<>();
    private long openingFunds;
    private int pageCount;

    PageWriter(CamtDocument document, long openingFunds) {
      this.document = document;
      this.openingFunds = openingFunds;
    }

    void addEntries(StatementPage page) throws IOException {
      // A period that is selected by time also counts as truncated if it only starts at the oldest
      // record.
      long retainedFromMillis =
          System.currentTimeMillis() - bank.policy().policy().retentionMillis();
      if (page.truncated()
          && (period.isBusinessDay() || period.fromMillis() < retainedFromMillis)) {
        throw new IllegalArgumentException(
            "entries from " + period.firstDay() + " on are past retention; start at a later day");
      }
      for (StatementEntry entry : page.entries()) {
        if (CamtDocument.getFundsChange(entry) != 0) {
          if (entries.size() == MAX_PAGE_ENTRIES) {
            writePage(/* isLast= */ false);
          }
          entries.add(entry);
        }
      }
    }

    void writePage(boolean isLast) throws IOException {
      CamtDocument.CamtPage page =
          new CamtDocument.CamtPage(++pageCount, isLast, openingFunds, entries);
      DurableFiles.write(
          directory.resolve(document.getStatementId() + "-" + page.number() + ".xml"),
          document.formatPage(page).getBytes(UTF_8));
      openingFunds = page.computeClosingFunds();
      entries.clear();
    }
  }
}
