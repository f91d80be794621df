package org.offpay.node.proposal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryPacerTest {
  @ParameterizedTest
  @CsvSource({"4, 50, 0", "10, 50, 60", "43, 50, 258", "128, 50, 300", "43, 0, 0"})
  void recordEntry_busyLeaders_spacesEntriesByTheirNumberUntilTheyAreIdle(
      int leaderCount, int paymentCount, long expectedMillis) {
    EntryPacer pacer = new EntryPacer(0);
    for (int leader = 0; leader < leaderCount; leader++) {
      pacer.recordEntry(leader, paymentCount, 0);
    }

    assertThat(pacer.recordEntry(0, paymentCount, 0))
        .isEqualTo(MILLISECONDS.toNanos(expectedMillis));

    assertThat(pacer.recordEntry(0, paymentCount, MILLISECONDS.toNanos(500)))
        .isEqualTo(MILLISECONDS.toNanos(expectedMillis));
    assertThat(pacer.recordEntry(0, paymentCount, MILLISECONDS.toNanos(1_000))).isZero();
  }
}
