package org.offpay.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PollCoalescerTest {
  private final AtomicLong clockNanos = new AtomicLong();
  private final PollCoalescer coalescer = new PollCoalescer(clockNanos::get, clockNanos::addAndGet);

  @Test
  void calculateStrategy_rareEvents_waitsForEachEvent() throws Exception {
    for (int index = 0; index < 500; index++) {
      clockNanos.addAndGet(MILLISECONDS.toNanos(3));
      assertThat(coalescer.calculateStrategy(() -> 0, false)).isEqualTo(SelectStrategy.SELECT);
    }
  }

  @Test
  void calculateStrategy_frequentEvents_sleepsOnlyWithoutWorkUntilEventsEnd() throws Exception {
    for (int index = 0; index < 200; index++) {
      clockNanos.addAndGet(MILLISECONDS.toNanos(1));
      coalescer.calculateStrategy(() -> 1, false);
    }

    assertThat(coalescer.calculateStrategy(() -> 3, false)).isEqualTo(3);
    assertThat(coalescer.calculateStrategy(() -> 0, true)).isZero();
    assertThat(clockNanos).hasValue(MILLISECONDS.toNanos(200));

    for (int index = 0; index < 20; index++) {
      assertThat(coalescer.calculateStrategy(() -> 0, false)).isZero();
    }
    assertThat(clockNanos).hasValue(MILLISECONDS.toNanos(400));
    assertThat(coalescer.calculateStrategy(() -> 0, false)).isEqualTo(SelectStrategy.SELECT);
  }
}
