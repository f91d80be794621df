package org.offpay.cli.bank;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.offpay.api.ApiException;
import org.offpay.cli.bank.BankSession.PageHandler;

/** Groups rows into batches and sends a bounded number of them at once. */
final class BatchSender<T> implements AutoCloseable {
  private static final int BATCH_SIZE = 4_000;
  private static final int MAX_BATCHES_IN_FLIGHT = 8;

  private final ExecutorService threads = Executors.newFixedThreadPool(MAX_BATCHES_IN_FLIGHT);
  private final Queue<CompletableFuture<Void>> inFlight = new ArrayDeque<>();
  private final PageHandler<List<T>> sender;
  private List<T> batch = new ArrayList<>();

  BatchSender(PageHandler<List<T>> sender) {
    this.sender = sender;
  }

  void addRow(T row) {
    if (batch.size() == BATCH_SIZE) {
      submitBatch();
      waitUntilInFlight(MAX_BATCHES_IN_FLIGHT);
    }
    batch.add(row);
  }

  /** Sends the last batch, which has at least one row, and waits for all answers. */
  void flushRows() {
    submitBatch();
    waitUntilInFlight(0);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void submitBatch() {
    List<T> rows = batch;
    batch = new ArrayList<>();
    inFlight.add(CompletableFuture.runAsync(() -> sendRows(rows), threads));
  }

  private void sendRows(List<T> rows) {
    try {
      sender.handlePage(rows);
    } catch (IOException | ApiException e) {
      throw new IllegalStateException("the import is incomplete; run it again to finish it", e);
    }
  }

  private void waitUntilInFlight(int maxBatchCount) {
    while (inFlight.size() > maxBatchCount) {
      inFlight.remove().join();
    }
  }
}
