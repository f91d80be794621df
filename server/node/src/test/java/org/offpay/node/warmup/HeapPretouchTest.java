package org.offpay.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HeapPretouchTest {
  @Test
  void touchHeap_stopBecomesDue_stopsAfterTheCurrentBlock() {
    AtomicInteger checkCount = new AtomicInteger();

    assertThat(HeapPretouch.touchHeap(Long.MAX_VALUE, () -> checkCount.incrementAndGet() > 2))
        .isEqualTo(2L * HeapPretouch.BLOCK_BYTES);
  }

  @Test
  void touchHeap_heapIsInUse_allocatesNothing() {
    assertThat(HeapPretouch.touchHeap(1 << 20, () -> false)).isZero();
  }
}
