package org.offpay.consensus.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvSource;

class AvoidancePolicyTest {
  private static final Delays HEALTHY = new Delays(3, 0, 4, 0, OptionalLong.empty());
  private static final Delays SLOW_DISK = new Delays(600, 0, 4, 0, OptionalLong.empty());

  private final AvoidancePolicy policy = new AvoidancePolicy();
  private long nowMillis;

  /** The numbers are the sync, pause, replication and relay delays of this replica and another. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "healthy,             3,   0,    4,   0,    3,  0,    4,   0,",
    "busier leader,      40,  30,   30,   0,    3,  0,    4,   0,",
    "all overloaded,     90, 150,  120,   0,   60, 60,   70,   0,",
    "all disks slow,   2000,   0, 2000,   0, 2000,  0, 2000,   0,",
    "only peer is slow,   3,   0,  600,   0,  600,  0,    4,   0,",
    "all relayed,         3,   0,    4, 400,    3,  0,    4, 400,",
    "slow disk,         600,   0,    4,   0,    3,  0,    4,   0, DISK",
    "delay,               3,   0,  204,   0,    3,  0,    4,   0, NETWORK",
    "stutter,           300, 350,  300,   0,    3,  0,    4,   0, PAUSES",
    "isolated,            3,   0,    4, 400,    3,  0,    4,   0, GATEWAYS",
  })
  void compareDelays_steadyDelays_givesTheExpectedCause(ArgumentsAccessor row) {
    Set<Integer> fasterIds = compareFor(2_000, readDelays(row, 1), readDelays(row, 5));

    Optional<Slowness> expected = Optional.ofNullable(row.get(9, Slowness.class));
    assertThat(policy.findSlowness(nowMillis)).isEqualTo(expected);
    assertThat(fasterIds).hasSize(expected.isPresent() ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"240, 1, true", "240, 200, false", "240, , false", "90, 1, false"})
  void compareDelays_gatewayRoundTrips_countOnlyIfBothAreKnown(
      long ownMillis, Long otherMillis, boolean isAvoided) {
    Delays other = otherMillis == null ? HEALTHY : HEALTHY.withGatewayMillis(otherMillis);

    assertThat(compareFor(2_000, HEALTHY.withGatewayMillis(ownMillis), other))
        .hasSize(isAvoided ? 1 : 0);
  }

  @Test
  void compareDelays_shortSlowdowns_avoidsNobody() {
    for (int count = 0; count < 10; count++) {
      compareFor(700, SLOW_DISK, HEALTHY);
      compareFor(100, HEALTHY, HEALTHY);
    }
    assertThat(policy.findSlowness(nowMillis)).isEmpty();
  }

  @Test
  void compareDelays_processPausedBetweenTwoChecks_avoidsNobody() {
    policy.compareDelays(SLOW_DISK, Map.of(2, HEALTHY), 0);

    assertThat(policy.compareDelays(SLOW_DISK, Map.of(2, HEALTHY), 5_000)).isEmpty();
  }

  @Test
  void findSlowness_afterRecovery_lastsTenSecondsWithoutAHandover() {
    compareFor(2_000, SLOW_DISK, HEALTHY);

    assertThat(compareFor(9_900, HEALTHY, HEALTHY)).isEmpty();
    assertThat(policy.findSlowness(nowMillis)).contains(Slowness.DISK);
    assertThat(policy.findSlowness(nowMillis + 100)).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "scheduling jitter,      20,   100, false",
    "long garbage collections, 100, 1000, false",
    "one long pause,       5000, 20000, false",
    "stutter,               300,   400, true",
    "a pause each second,   400,  1000, true",
    "throttled to a tenth,   90,   100, true",
  })
  void compareDelays_periodicPauses_avoidsOnlyAProcessThatIsOftenPaused(
      String situation, long pauseMillis, long periodMillis, boolean isAvoided) {
    PauseDetector detector = new PauseDetector(0);
    while (nowMillis < 10_000) {
      nowMillis += PauseDetector.TICK_MILLIS;
      nowMillis += Math.max(0, pauseMillis - nowMillis % periodMillis);
      policy.compareDelays(
          new Delays(3, detector.getDelayMillis(nowMillis), 4, 0, OptionalLong.empty()),
          Map.of(2, HEALTHY),
          nowMillis);
    }

    assertThat(policy.findSlowness(nowMillis).isPresent()).as(situation).isEqualTo(isAvoided);
  }

  private Set<Integer> compareFor(long durationMillis, Delays own, Delays other) {
    Set<Integer> fasterIds = Set.of();
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += 100;
      fasterIds = policy.compareDelays(own, Map.of(2, other), nowMillis);
    }
    return fasterIds;
  }

  private static Delays readDelays(ArgumentsAccessor row, int index) {
    return new Delays(
        row.getLong(index),
        row.getLong(index + 1),
        row.getLong(index + 2),
        row.getLong(index + 3),
        OptionalLong.empty());
  }
}
