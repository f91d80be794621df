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
    long writeIntervalNanos = TimeUnit.MILLISECONDS.toNanos(isUpload ? 5 : 2);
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
    "3,125,0,8",
    "3,250,0,15",
    "3,1000,0,60",
    "3,1500,0,90",
    "3,3000,300,60",
    "1,30000,0,15",
    "3,30000,0,15",
    "15,35000,0,30",
    "3,0,30000,30",
    "3,1024000,0,3",
    "12,0,8000,60",
    "12,2000,0,90",
    "12,12000,0,60",
    "48,30000,0,90"
  })
  void getDelayNanos_saturated_growsWithLoadAndNodeCountUpToCap(
      int nodeCount, long paymentsPerSecond, long requestsPerSecond, long expectedMillis) {
    WritePacer pacer = new WritePacer(0);

    long nowNanos = runDispatches(pacer, 0, nodeCount, paymentsPerSecond, requestsPerSecond);

    assertThat(Math.round(pacer.getDelayNanos(nowNanos) / 1e6)).isEqualTo(expectedMillis);
  }

  @Property(seed = "1", tries = 20)
  void getDelayNanos_busyClientStartsAtAnyTime_endsAtMultipleOfPeriodOnWallClock(
      @ForAll @IntRange(min = 0) int wallClockOffsetNanos) {
    WritePacer pacer = new WritePacer(0);

    long nowNanos = runDispatches(pacer, wallClockOffsetNanos, 12, 12_000, 0);

    assertThat((wallClockOffsetNanos + nowNanos + pacer.getDelayNanos(nowNanos)) % 60_000_000)
        .isZero();
  }

  @Test
  void getDelayNanos_heavyLoadStarts_reachesItsPeriodWithinHalfASecond() {
    WritePacer pacer = new WritePacer(0);
    long nowNanos = 0;
    while (nowNanos < TimeUnit.MILLISECONDS.toNanos(400)) {
      long delayNanos = Math.max(100_000, pacer.getDelayNanos(nowNanos));
      nowNanos += delayNanos;
      pacer.recordDispatch(
          nowNanos,
          nowNanos,
          new WritePacer.Dispatch(12, countArrivals(13_000, 0, delayNanos), 0, 0));
    }

    assertThat(pacer.getDelayNanos(nowNanos)).isEqualTo(TimeUnit.MILLISECONDS.toNanos(60));
  }

  @Test
  void getDelayNanos_stormOfMostlyCachedCopies_keepsTheLongPeriod() {
    WritePacer pacer = new WritePacer(0);
    long nowNanos = 0;
    for (int index = 0; index < 500; index++) {
      long delayNanos = Math.max(10_000_000, pacer.getDelayNanos(nowNanos));
      nowNanos += delayNanos;
      pacer.recordDispatch(
          nowNanos,
          nowNanos,
          new WritePacer.Dispatch(
              3, countArrivals(100, 0, delayNanos), 0, countArrivals(4_000, 0, delayNanos)));
    }

    assertThat(pacer.getDelayNanos(nowNanos)).isEqualTo(TimeUnit.MILLISECONDS.toNanos(90));
  }

  @Test
  void getDelayNanos_referenceClockIsCorrectedBackward_makesNoExtraDispatch() {
    WritePacer pacer = new WritePacer(0);
    long nowNanos = runDispatches(pacer, 0, 12, 12_000, 0);
    nowNanos += pacer.getDelayNanos(nowNanos);

    pacer.recordDispatch(nowNanos, nowNanos - 1_000_000, new WritePacer.Dispatch(12, 720, 0, 0));

    assertThat(pacer.getDelayNanos(nowNanos)).isEqualTo(TimeUnit.MILLISECONDS.toNanos(61));
  }

  @ParameterizedTest
  @CsvSource({"1500,0,true", "1500,44,true", "1500,45,false", "30000,0,false"})
  void allowsHold_dispatchIsDue_onlyForHalfOfALongPeriod(
      long paymentsPerSecond, long lateMillis, boolean expected) {
    WritePacer pacer = new WritePacer(0);
    long nowNanos = runDispatches(pacer, 0, 3, paymentsPerSecond, 0);
    long dueNanos = nowNanos + pacer.getDelayNanos(nowNanos);

    assertThat(pacer.allowsHold(dueNanos + TimeUnit.MILLISECONDS.toNanos(lateMillis)))
        .isEqualTo(expected);
  }

  /** Dispatches whenever {@code pacer} allows it, and returns the time of the last dispatch. */
  private static long runDispatches(
      WritePacer pacer,
      long wallClockOffsetNanos,
      int nodeCount,
      long paymentsPerSecond,
      long requestsPerSecond) {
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
              0));
    }
    return nowNanos;
  }

  private static int countArrivals(long itemsPerSecond, long fromNanos, long toNanos) {
    return (int)
        (toNanos * itemsPerSecond / 1_000_000_000 - fromNanos * itemsPerSecond / 1_000_000_000);
  }
}
