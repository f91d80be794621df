package org.offpay.rpc.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WritePacerTest {
  @Property(seed = "1", tries = 50)
  void getDelayNanos_rateBelowLimit_isZero(
      @ForAll long startNanos, @ForAll @IntRange(min = 1, max = 48) int nodeCount) {
    WritePacer pacer = new WritePacer(startNanos);
    for (long index = 0; index < 1_000; index++) {
      long nowNanos = startNanos + index * nodeCount * TimeUnit.MILLISECONDS.toNanos(2);
      assertThat(pacer.getDelayNanos(nowNanos)).isZero();
      pacer.recordDispatch(nowNanos, nodeCount, nodeCount);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3,800,3",
    "3,4000,15",
    "1,60000,10",
    "3,60000,30",
    "12,4000,40",
    "24,4000,72",
    "48,60000,144",
    "96,60000,150"
  })
  void getDelayNanos_saturated_growsWithLoadAndNodeCountUpToCap(
      int nodeCount, long itemsPerSecond, long expectedMillis) {
    WritePacer pacer = new WritePacer(0);
    long nowNanos = 0;
    long sentCount = 0;
    for (int index = 0; index < 5_000; index++) {
      nowNanos += pacer.getDelayNanos(nowNanos);
      int itemCount = (int) (nowNanos * itemsPerSecond / 1_000_000_000 - sentCount);
      pacer.recordDispatch(nowNanos, nodeCount, itemCount);
      sentCount += itemCount;
    }
    assertThat(Math.round(pacer.getDelayNanos(nowNanos) / 1e6)).isEqualTo(expectedMillis);
  }
}
