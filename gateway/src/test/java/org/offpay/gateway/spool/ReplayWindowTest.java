package org.offpay.gateway.spool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReplayWindowTest {
  private final ReplayWindow window = new ReplayWindow();

  @Test
  void finishRound_timelyThenSlowThenFailed_growsShrinksAndResets() {
    for (int round = 0; round < 6; round++) {
      runRound(700, true);
    }

    assertThat(runRound(700, true)).isEqualTo(ReplayWindow.MAX_BYTES);
    assertThat(runRound(2_400, true)).isEqualTo(ReplayWindow.MAX_BYTES / 2);
    assertThat(runRound(700, false)).isEqualTo(ReplayWindow.MIN_BYTES);
  }

  /** Fills the window for one round, and returns the next window. */
  private long runRound(long durationMillis, boolean isDecided) {
    window.finishRound(
        TimeUnit.MILLISECONDS.toNanos(durationMillis), window.startRound(0), isDecided);
    return window.startRound(0);
  }
}
