package org.offpay.localcluster.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PortAllocatorTest {
  @Test
  void allocatePorts_twoAllocatorsWithNothingListening_neverOverlap() throws IOException {
    List<Integer> ports = new ArrayList<>();
    try (PortAllocator first = new PortAllocator();
        PortAllocator second = new PortAllocator()) {
      for (int index = 0; index < 1_000; index++) {
        int port = (index % 2 == 0 ? first : second).allocatePorts(3).port();
        ports.addAll(List.of(port, port + 1, port + 2));
      }
    }

    assertThat(Set.copyOf(ports)).hasSameSizeAs(ports);
  }
}
