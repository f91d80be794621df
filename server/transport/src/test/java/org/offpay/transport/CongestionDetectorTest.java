package org.offpay.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.offpay.transport.CongestionDetector.CONGESTED_NANOS;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CongestionDetectorTest {
  private final CongestionDetector detector = new CongestionDetector(0);

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "saturated local link,2000,60000,1,true",
    "saturated long path,80000,200000,1,true",
    "delayed acknowledgements,50,40000,0,false",
    "loss without a queue,2000,5000,9,false",
    "long lossy path with jitter,80000,150000,9,false"
  })
  void isCongested_secondSample_needsQueueAndLoss(
      String path,
      long idleRoundTripMicros,
      long roundTripMicros,
      long retransmissionCount,
      boolean expected) {
    detector.recordSample(idleRoundTripMicros, 0, 0);
    detector.recordSample(roundTripMicros, retransmissionCount, 1);

    assertThat(detector.isCongested(1)).as(path).isEqualTo(expected);
  }

  @Test
  void isCongested_noFurtherRetransmission_expires() {
    detector.recordSample(2_000, 0, 0);
    detector.recordSample(60_000, 5, 0);
    detector.recordSample(60_000, 5, CONGESTED_NANOS - 1);

    assertThat(detector.isCongested(CONGESTED_NANOS - 1)).isTrue();
    assertThat(detector.isCongested(CONGESTED_NANOS)).isFalse();
  }

  @Test
  void isCongested_connectionReplacedDuringCongestion_keepsIdleRoundTrip() {
    detector.recordSample(2_000, 100, 0);
    detector.recordSample(60_000, 0, 1);
    assertThat(detector.isCongested(1)).isFalse();

    detector.recordSample(60_000, 1, 2);
    assertThat(detector.isCongested(2)).isTrue();
  }
}
