package org.offpay.node.proposal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpiryHoldTest {
  private final ExpiryHold hold = new ExpiryHold(0);

  @Test
  void recordEntry_tickEverySecond_holdsForFiveSecondsAfterEachRestart() {
    assertThat(listHeldSeconds(0, 10)).containsExactly(0, 1, 2, 3, 4);
    hold.restartHold(TimeUnit.SECONDS.toNanos(10));
    assertThat(listHeldSeconds(10, 20)).containsExactly(10, 11, 12, 13, 14);
  }

  @Test
  void recordEntry_afterPauseWithoutElection_holdsAgain() {
    listHeldSeconds(0, 10);
    assertThat(listHeldSeconds(60, 70)).containsExactly(60, 61, 62, 63, 64);
  }

  private int[] listHeldSeconds(int fromSecond, int toSecond) {
    return IntStream.range(fromSecond, toSecond)
        .filter(second -> hold.recordEntry(TimeUnit.SECONDS.toNanos(second)))
        .toArray();
  }
}
