package org.offpay.ledgerclient.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WritePacerTest {
  @Property(seed = "1", tries = 50)
  void getDelayNanos_rateBelowLimit_isZero(
      @ForAll long startNanos,
      @ForAll @IntRange(min = 1, max = 48) int nodeCount,
      @ForAll boolean isUpload) {
    WritePacer pacer = new WritePacer(startNanos);
    long writeIntervalNanos = TimeUnit.MILLISECONDS.toNanos(isUpload ? 4 : 2);
    WritePacer.Dispatch dispatch =
        new WritePacer.Dispatch(nodeCount, isUpload ? nodeCount : 0, isUpload ? 0 : nodeCount, 0);
    for (long index = 0; index < 1_000; index++) {
      long nowNanos = startNanos + index * nodeCount * writeIntervalNanos;
      assertThat(pacer.getDelayNanos(nowNanos)).isZero();
      pacer.recordDispatch(nowNanos, nowNanos, dispatch);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "3,320,0,6",
    "3,1500,0,30",
    "1,30000,0,15",
    "3,30000,0,60",
    "3,0,30000,30",
    "3,1024000,0,3",
    "12,2000,0,60",
    "24,4000,0,60",
    "48,60000,0,120",
    "96,60000,0,120"
  })
  void getDelayNanos_saturated_growsWithLoadAndNodeCountUpToCap(
      int nodeCount, long paymentsPerSecond, long requestsPerSecond, long expectedMillis) {
    WritePacer pacer = new WritePacer(0);

    long nowNanos = runDispatches(pacer, 0, nodeCount, paymentsPerSecond, requestsPerSecond, 0);

    assertThat(Math.round(pacer.getDelayNanos(nowNanos) / 1e6)).isEqualTo(expectedMillis);
    assertThat(pacer.getLookupDelayNanos(nowNanos)).isEqualTo(pacer.getDelayNanos(nowNanos));
  }

  @Property(seed = "1", tries = 20)
  void getDelayNanos_busyClientStartsAtAnyTime_endsAtMultipleOfPeriodOnWallClock(
      @ForAll @IntRange(min = 0) int wallClockOffsetNanos) {
    WritePacer pacer = new WritePacer(0);

    long nowNanos = runDispatches(pacer, wallClockOffsetNanos, 3, 30_000, 0, 0);

    assertThat((wallClockOffsetNanos + nowNanos + pacer.getDelayNanos(nowNanos)) % 60_000_000)
        .isZero();
  }

  @Test
  void getLookupDelayNanos_mostlyLookups_allowsOneDispatchInMiddleOfPeriod() {
    WritePacer pacer = new WritePacer(0);
    long nowNanos = runDispatches(pacer, 0, 3, 3_000, 0, 20_000);
    assertThat(pacer.getLookupDelayNanos(nowNanos)).isEqualTo(30_000_000);

    pacer.recordLookups(600);

    assertThat(pacer.getLookupDelayNanos(nowNanos)).isEqualTo(60_000_000);
  }

  /** Dispatches whenever {@code pacer} allows it, and returns the time of the last dispatch. */
  private static long runDispatches(
      WritePacer pacer,
      long wallClockOffsetNanos,
      int nodeCount,
      long paymentsPerSecond,
      long requestsPerSecond,
      long lookupsPerSecond) {
    long nowNanos = 0;
    for (int index = 0; index < 5_000; index++) {
      long previousNanos = nowNanos;
      nowNanos += pacer.getDelayNanos(nowNanos);
      pacer.recordDispatch(
          nowNanos,
          wallClockOffsetNanos + nowNanos,
          new WritePacer.Dispatch(
              nodeCount,
              countArrivals(paymentsPerSecond, previousNanos, nowNanos),
              countArrivals(requestsPerSecond, previousNanos, nowNanos),
              countArrivals(lookupsPerSecond, previousNanos, nowNanos)));
    }
    return nowNanos;
  }

  private static int countArrivals(long itemsPerSecond, long fromNanos, long toNanos) {
    return (int)
        (toNanos * itemsPerSecond / 1_000_000_000 - fromNanos * itemsPerSecond / 1_000_000_000);
  }
}
