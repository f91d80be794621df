package org.offpay.gateway.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PollTimerTest {
  @ParameterizedTest
  @CsvSource({"0,2000,10", "88,2000,60", "28,2000,28", "4,2000,4", "88,20000,22", "88,200000,10"})
  void startSleep_batchDelayAndRate_endsBeforeTheBatchAndBeforeTheBuffersFill(
      long batchDelayMillis, int datagramsPerSecond, long expectedMillis) {
    PollTimer timer = new PollTimer(leadNanos -> MILLISECONDS.toNanos(batchDelayMillis), 0);
    for (int index = 0; index < datagramsPerSecond / 10; index++) {
      timer.countDatagram();
    }

    long sleepNanos = timer.startSleep(MILLISECONDS.toNanos(10), MILLISECONDS.toNanos(100));

    assertThat(sleepNanos / 1_000_000).isEqualTo(expectedMillis);
  }
}
