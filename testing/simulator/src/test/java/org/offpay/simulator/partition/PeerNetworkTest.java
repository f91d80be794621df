package org.offpay.simulator.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.cluster.config.Address;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.simulator.concurrent.TaskPool;
import org.offpay.simulator.result.RunDescription;

class PeerNetworkTest {
  private static final int PARTITION_COUNT = 5;

  private final PortAllocator ports = new PortAllocator();
  private final TaskPool pool = new TaskPool("test", PARTITION_COUNT);
  private final Map<Integer, NeighborConnections> networks = new ConcurrentHashMap<>();

  @AfterEach
  void closeNetworks() throws IOException {
    for (NeighborConnections network : networks.values()) {
      network.close();
    }
    pool.close();
    ports.close();
  }

  @Test
  void sumAtBarrier_twice_givesEveryPartitionEachTotal() throws IOException {
    connectNetworks(PARTITION_COUNT, index -> "run");

    pool.runForEach(
        PARTITION_COUNT,
        index -> {
          assertThat(networks.get(index).sumAtBarrier(index)).isEqualTo(10);
          assertThat(networks.get(index).sumAtBarrier(1)).isEqualTo(5);
        });
  }

  @Test
  void receiveMessage_peerClosed_returnsWhatWasSentAndThenFails() throws IOException {
    connectNetworks(2, index -> "run");
    networks.get(1).getConnection(0).sendMessage(7, new byte[] {42});
    networks.get(1).close();
    PeerConnection connection = networks.get(0).getConnection(1);

    assertThatThrownBy(() -> connection.receiveMessage(8).join())
        .hasMessageContaining("lost the connection to partition 1");
    assertThat(connection.receiveMessage(7).join()).containsExactly(42);
  }

  @Test
  void connect_differentOptions_namesThem() {
    assertThatThrownBy(() -> connectNetworks(2, index -> "run" + index))
        .hasMessageContainingAll("different options", "run0", "run1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a:1\nb:2\n", "\uFEFF# two hosts\r\n a:1 \r\n\r\nb:2", "\"a:1\", \"b:2\";"})
  void parse_peerFileAsPeopleSaveIt_givesTheAddresses(String text, @TempDir Path directory)
      throws IOException {
    Path file = Files.writeString(directory.resolve("peers"), text);

    assertThat(CrowdPartition.load(1, 2, file).addresses())
        .containsExactly(new Address("a", 1), new Address("b", 2));
    assertThatThrownBy(() -> CrowdPartition.load(1, 3, file)).hasMessageContaining("must list 3");
    assertThatThrownBy(() -> CrowdPartition.load(2, 2, file)).hasMessageContaining("at most 1");
  }

  private void connectNetworks(int count, IntFunction<String> runIds) throws IOException {
    List<Address> addresses = new ArrayList<>();
    while (addresses.size() < count) {
      addresses.add(ports.allocatePorts(1));
    }
    pool.runForEach(
        count,
        index -> {
          CrowdPartition partition = new CrowdPartition(index, count, addresses);
          Set<Integer> neighbors = new HashSet<>(partition.listChildren());
          partition.findParent().ifPresent(neighbors::add);
          networks.put(
              index,
              new NeighborConnections(
                  partition,
                  neighbors,
                  new RunDescription(runIds.apply(index), count, 600, Map.of())));
        });
  }
}
