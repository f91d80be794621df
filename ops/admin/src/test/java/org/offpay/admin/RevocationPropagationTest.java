package org.offpay.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;

class RevocationPropagationTest {
  private static final Topology TOPOLOGY =
      new Topology(
          2,
          IntStream.range(0, 5)
              .mapToObj(id -> new Topology.Node(id, new Address("node" + id, 1), "zone", 2))
              .toList(),
          List.of(),
          List.of(
              new Topology.Shard(0, List.of(0, 1, 2), 0, Topology.ShardState.ACTIVE),
              new Topology.Shard(1, List.of(2, 3, 4), 3, Topology.ShardState.ACTIVE)),
          List.of());

  @Test
  void waitForNodes_majorityOfOneShardDoesNotAnswer_failsAndNamesIt() {
    assertThatThrownBy(
            () ->
                RevocationPropagation.waitForNodes(
                    TOPOLOGY, () -> Map.of(0, true, 1, true, 2, true), Duration.ZERO))
        .hasMessageContaining("shard 1, because [node-3, node-4] did not confirm");
  }

  @Test
  void waitForNodes_minorityIsDownAndOneNodeLags_waitsForThatNode() {
    Map<Integer, Boolean> lagging = Map.of(0, true, 1, false, 2, true, 3, true);
    Iterator<Map<Integer, Boolean>> adoptions =
        List.of(lagging, lagging, Map.of(0, true, 1, true, 2, true, 3, true)).iterator();

    RevocationPropagation.waitForNodes(TOPOLOGY, adoptions::next, Duration.ZERO);

    assertThat(adoptions).isExhausted();
  }
}
