package org.offpay.admin.csv;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Processes a bounded number of row batches concurrently, and consumes their results in file order
 * on the calling thread.
 *
 * @param <R> the result of one batch
 */
public final class BatchPipeline<R> {
  private static final int BATCH_SIZE = 4_000;
  private static final int MAX_BATCHES_IN_FLIGHT = 8;

  private final ExecutorService threads = Executors.newFixedThreadPool(MAX_BATCHES_IN_FLIGHT);
  private final Queue<CompletableFuture<R>> inFlight = new ArrayDeque<>();
  private final Function<List<CsvRow>, R> processor;
  private final Consumer<R> resultConsumer;
  private List<CsvRow> batch = new ArrayList<>();

  private BatchPipeline(Function<List<CsvRow>, R> processor, Consumer<R> resultConsumer) {
    this.processor = processor;
    this.resultConsumer = resultConsumer;
  }

  /** Processes all rows of {@code table}, and stops at the first batch that fails. */
  public static <R> void processTable(
      CsvTable table, Function<List<CsvRow>, R> processor, Consumer<R> resultConsumer)
      throws IOException {
    BatchPipeline<R> pipeline = new BatchPipeline<>(processor, resultConsumer);
    try {
      table.scanRows(pipeline::addRow);
      pipeline.submitBatch();
      pipeline.waitUntilInFlight(0);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      pipeline.threads.shutdownNow();
    }
  }

  private void addRow(CsvRow row) {
    if (batch.size() == BATCH_SIZE) {
      submitBatch();
      waitUntilInFlight(MAX_BATCHES_IN_FLIGHT);
    }
    batch.add(row);
  }

  private void submitBatch() {
    List<CsvRow> rows = batch;
    batch = new ArrayList<>();
    inFlight.add(CompletableFuture.supplyAsync(() -> processor.apply(rows), threads));
  }

  private void waitUntilInFlight(int maxBatchCount) {
    while (inFlight.size() > maxBatchCount) {
      resultConsumer.accept(inFlight.remove().join());
    }
  }
}
