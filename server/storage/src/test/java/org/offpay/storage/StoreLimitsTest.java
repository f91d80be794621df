package org.offpay.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class StoreLimitsTest {
  private static final long HEAP_BYTES = 2560L << 20;

  @Test
  void fitToHeap_moreReplicas_shareTheMemoryOfTen() {
    assertThat(StoreLimits.fitToHeap(0, 10, HEAP_BYTES)).isEqualTo(StoreLimits.DEFAULT);
    assertThat(StoreLimits.fitToHeap(0, 80, HEAP_BYTES))
        .isEqualTo(new StoreLimits(3 << 20, 150_000, 512, 1 << 17));
  }

  @Test
  void fitToHeap_tooManyReplicas_refusesOnlyTheExcessAndNamesTheHeap() {
    assertThat(StoreLimits.fitToHeap(319, 1024, HEAP_BYTES).archiveChunkRecords()).isPositive();
    assertThatThrownBy(() -> StoreLimits.fitToHeap(320, 1024, HEAP_BYTES))
        .hasMessageContaining("-Xmx8192m");
  }
}
