package org.offpay.ledgerclient.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.offpay.ledgerclient.shard.TrafficClass.PAYMENTS;
import static org.offpay.ledgerclient.shard.TrafficClass.REQUESTS;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SendWindowTest {
  private static final long SHORT_ROUND_TRIP_NANOS = 30_000_000;

  @Property(seed = "1", tries = 100)
  void recordAnswer_clientsSaturateLeader_queueDelayConvergesToTarget(
      @ForAll @IntRange(min = 10, max = 120) int clientCount,
      @ForAll @IntRange(min = 4_000_000, max = 30_000_000) int leaderBytesPerSecond,
      @ForAll boolean isSpooled) {
    TrafficClass trafficClass = isSpooled ? TrafficClass.SPOOLED_PAYMENTS : PAYMENTS;
    SendWindow window = new SendWindow(trafficClass, clientCount);
    long delayNanos = 0;
    for (int round = 0; round < 5; round++) {
      delayNanos = (long) (1e9 * clientCount * window.getLimitBytes() / leaderBytesPerSecond);
      window.recordAnswer(window.getLimitBytes(), delayNanos);
    }
    assertThat(delayNanos).isCloseTo(trafficClass.getTargetRoundTripNanos(), withinPercentage(1));
  }

  @Property(seed = "1", tries = 100)
  void recordAnswer_oneReplayJoinsSaturatedLeader_takesMostOfItsCapacity(
      @ForAll @IntRange(min = 1, max = 30) int clientCount,
      @ForAll @IntRange(min = 2_000_000, max = 4_000_000) int leaderBytesPerSecond) {
    SendWindow uploads = new SendWindow(PAYMENTS, clientCount);
    SendWindow replay = new SendWindow(TrafficClass.SPOOLED_PAYMENTS, clientCount);

    for (int round = 0; round < 30; round++) {
      double queuedBytes = (double) clientCount * uploads.getLimitBytes() + replay.getLimitBytes();
      long delayNanos = (long) (1e9 * queuedBytes / leaderBytesPerSecond);
      uploads.recordAnswer(uploads.getLimitBytes(), delayNanos);
      replay.recordAnswer(replay.getLimitBytes(), delayNanos);
    }

    assertThat(replay.getLimitBytes()).isGreaterThan(3 * clientCount * uploads.getLimitBytes());
  }

  @ParameterizedTest
  @EnumSource(names = {"PAYMENTS", "SPOOLED_PAYMENTS"})
  void recordAnswer_congestionStartsAndEnds_halvesAndRestoresLimit(TrafficClass trafficClass) {
    int inFlightBytes = 1 << 20;
    long roundTripNanos = trafficClass.getTargetRoundTripNanos();
    SendWindow window = new SendWindow(trafficClass, 4);
    window.recordAnswer(inFlightBytes, roundTripNanos);

    window.setCongested(true);
    window.recordAnswer(inFlightBytes, roundTripNanos);
    assertThat(window.getLimitBytes()).isEqualTo(inFlightBytes / 2);

    window.setCongested(false);
    window.recordAnswer(inFlightBytes / 2, roundTripNanos / 2);
    assertThat(window.getLimitBytes()).isEqualTo(inFlightBytes);
  }

  @Test
  void recordAnswer_congestedWithShortRoundTrip_keepsLimit() {
    SendWindow window = new SendWindow(PAYMENTS, 4);
    window.setCongested(true);
    window.recordAnswer(1 << 20, PAYMENTS.getTargetRoundTripNanos() / 2);
    assertThat(window.getLimitBytes()).isEqualTo(PAYMENTS.getMaxWindowBytes());
  }

  @Test
  void recordAnswer_slowCommitsWhateverTheLoad_growsFarAboveMinimum() {
    SendWindow window = new SendWindow(PAYMENTS, 4);
    window.recordFailure();

    for (int round = 0; round < 20; round++) {
      window.recordAnswer(window.getLimitBytes(), 750_000_000);
    }

    assertThat(window.getLimitBytes()).isGreaterThan(16 * PAYMENTS.getMinWindowBytes());
  }

  @Test
  void recordAnswer_smallCallWithShortRoundTrip_keepsLimit() {
    SendWindow window = new SendWindow(PAYMENTS, 1);
    window.recordAnswer(500, SHORT_ROUND_TRIP_NANOS);
    assertThat(window.getLimitBytes()).isEqualTo(PAYMENTS.getMaxWindowBytes());
  }

  @Test
  void recordAnswer_slowRequest_keepsLimit() {
    SendWindow window = new SendWindow(REQUESTS, 1);
    window.recordAnswer(500, 10 * PAYMENTS.getTargetRoundTripNanos());
    assertThat(window.getLimitBytes()).isEqualTo(REQUESTS.getMaxWindowBytes());
  }

  @ParameterizedTest
  @EnumSource(TrafficClass.class)
  void recordFailure_threeShortRoundTripsFollow_returnsFromMinimumToMaximum(
      TrafficClass trafficClass) {
    SendWindow window = new SendWindow(trafficClass, 1);
    window.recordFailure();
    assertThat(window.getLimitBytes()).isEqualTo(trafficClass.getMinWindowBytes());
    for (int round = 0; round < 3; round++) {
      window.recordAnswer(window.getLimitBytes(), SHORT_ROUND_TRIP_NANOS);
    }
    assertThat(window.getLimitBytes()).isEqualTo(trafficClass.getMaxWindowBytes());
  }
}
