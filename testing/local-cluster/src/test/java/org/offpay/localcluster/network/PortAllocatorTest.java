package org.offpay.localcluster.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortAllocatorTest {
  @ParameterizedTest
  @CsvSource({"32768,60999", "16384,32767", "1024,60999", "10000,65535"})
  void allocatePorts_anyEphemeralRange_staysOutsideIt(int first, int last) throws IOException {
    try (PortAllocator allocator = new PortAllocator(new PortAllocator.PortRange(first, last))) {
      for (int index = 0; index < 1_000; index++) {
        assertThat(allocator.allocatePorts(1).port()).matches(port -> port < first || port > last);
      }
    }
  }

  @Test
  void allocatePorts_everyPortEphemeral_returnsBindablePort() throws IOException {
    try (PortAllocator allocator = new PortAllocator(new PortAllocator.PortRange(1024, 65_535));
        ServerSocket socket = new ServerSocket()) {
      socket.bind(allocator.allocatePorts(1).resolve());

      assertThat(socket.isBound()).isTrue();
    }
  }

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
