package org.offpay.rpc.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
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
      long nowNanos = startNanos + index * nodeCount * WritePacer.WRITE_INTERVAL_NANOS;
      assertThat(pacer.getDelayNanos(nowNanos)).isZero();
      pacer.recordDispatch(nowNanos, nodeCount);
    }
  }

  @ParameterizedTest
  @CsvSource({"1,4", "3,12", "12,40", "48,40"})
  void getDelayNanos_saturated_growsWithNodeCountUpToCap(int nodeCount, long expectedMillis) {
    WritePacer pacer = new WritePacer(0);
    long nowNanos = TimeUnit.HOURS.toNanos(1);
    for (int index = 0; index < 100; index++) {
      nowNanos += pacer.getDelayNanos(nowNanos);
      pacer.recordDispatch(nowNanos, nodeCount);
    }
    assertThat(Duration.ofNanos(pacer.getDelayNanos(nowNanos))).hasMillis(expectedMillis);
  }
}
