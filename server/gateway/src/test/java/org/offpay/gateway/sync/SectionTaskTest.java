package org.offpay.gateway.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.offpay.gateway.budget.ByteBudget;

class SectionTaskTest {
  /** Its share for reads admits one full page. */
  private final ByteBudget budget = new ByteBudget(6 << 20, () -> 0);

  @Test
  void readPage_otherPageHoldsBudget_isRefusedUntilThatEnds() {
    CompletableFuture<String> firstRead = new CompletableFuture<>();
    assertThat(SectionTask.readPage(budget, 1_000, () -> firstRead)).isNotDone();

    assertThatThrownBy(this::readFullPage).hasMessageContaining("too many statement reads");

    firstRead.completeExceptionally(new IllegalStateException("the shard is down"));
    assertThat(readFullPage()).isEqualTo("page");
  }

  private String readFullPage() {
    return SectionTask.readPage(budget, 1_000, () -> CompletableFuture.completedFuture("page"))
        .join();
  }
}
