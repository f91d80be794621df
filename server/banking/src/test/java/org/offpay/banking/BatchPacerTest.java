package org.offpay.banking;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchPacerTest {
  private static final List<Integer> REQUESTS =
      IntStream.range(0, 2 * BatchPacer.SLICE_SIZE + 1).boxed().toList();

  private final List<Integer> sliceSizes = new ArrayList<>();
  private final CompletableFuture<Void> ledgerResponse = new CompletableFuture<>();

  @Test
  void executeBatch_recentPayments_runsOneSliceAtATime() {
    CompletableFuture<List<Integer>> results = executeBatch(true);
    assertThat(sliceSizes).containsExactly(BatchPacer.SLICE_SIZE);

    ledgerResponse.complete(null);

    assertThat(sliceSizes).containsExactly(BatchPacer.SLICE_SIZE, BatchPacer.SLICE_SIZE, 1);
    assertThat(results).isCompletedWithValue(REQUESTS);
  }

  @Test
  void executeBatch_noPayments_runsWhole() {
    ledgerResponse.complete(null);

    assertThat(executeBatch(false)).isCompletedWithValue(REQUESTS);
    assertThat(sliceSizes).containsExactly(REQUESTS.size());
  }

  @Test
  void executeBatch_sliceFails_startsNoOther() {
    ledgerResponse.completeExceptionally(new IOException("unreachable"));

    assertThat(executeBatch(true)).isCompletedExceptionally();
    assertThat(sliceSizes).hasSize(1);
  }

  private CompletableFuture<List<Integer>> executeBatch(boolean hasRecentPayments) {
    return new BatchPacer(() -> hasRecentPayments, Runnable::run)
        .executeBatch(
            REQUESTS,
            slice -> {
              sliceSizes.add(slice.size());
              return ledgerResponse.thenApply(unused -> slice);
            });
  }
}
