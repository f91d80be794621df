package org.offpay.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class BootClockTest {
  @Test
  void computeHostUptimeMillis_afterSuspension_includesIt() {
    assertThat(BootClock.computeHostUptimeMillis("900.25 3.00", List.of(), 600_000))
        .isEqualTo(900_250);
  }

  @Test
  void computeHostUptimeMillis_uptimeOfAContainer_returnsTheMonotonicClock() {
    assertThat(BootClock.computeHostUptimeMillis("2.00 3.00", List.of(), 600_000))
        .isEqualTo(600_000);
  }

  @Test
  void computeHostUptimeMillis_timeNamespace_subtractsItsOffsets() {
    List<String> offsets = List.of("monotonic     5000         0", "boottime   -899  500000000");

    assertThat(BootClock.computeHostUptimeMillis("1.50 3.00", offsets, 5_600_000))
        .isEqualTo(900_000);
  }
}
