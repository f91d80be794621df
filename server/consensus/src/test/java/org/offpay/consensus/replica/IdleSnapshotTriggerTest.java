package org.offpay.consensus.replica;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleSnapshotTriggerTest {
  @ParameterizedTest
  @CsvSource({"0.1,0,3", "0.1,0.0003,3", "0.1,0.0004,-1", "0.05,0,-1"})
  void checkReplayCost_steadyGrowth_triggersOnlyAfterLargeBurstHasEnded(
      double initialCost, double costPerSecond, int expectedSecond) {
    IdleSnapshotTrigger trigger = new IdleSnapshotTrigger();

    int triggerSecond =
        IntStream.range(0, 60)
            .filter(
                second ->
                    trigger.checkReplayCost(
                        initialCost + second * costPerSecond, SECONDS.toNanos(second)))
            .findFirst()
            .orElse(-1);

    assertThat(triggerSecond).isEqualTo(expectedSecond);
  }

  @Test
  void isIdle_snapshotThenWrites_endsOnlyWithTheWrites() {
    IdleSnapshotTrigger trigger = new IdleSnapshotTrigger();
    trigger.checkReplayCost(0.5, 0);

    trigger.checkReplayCost(0, SECONDS.toNanos(4));
    assertThat(trigger.isIdle(SECONDS.toNanos(4))).isTrue();

    trigger.checkReplayCost(0.01, SECONDS.toNanos(5));
    assertThat(trigger.isIdle(SECONDS.toNanos(5))).isFalse();
  }
}
