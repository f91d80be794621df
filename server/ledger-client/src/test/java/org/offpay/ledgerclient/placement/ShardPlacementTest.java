package org.offpay.ledgerclient.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology.Node;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.cluster.config.Topology.ShardState;
import org.offpay.ledgerclient.placement.NodeLoad.ReplicaLoad;

class ShardPlacementTest {
  @Property(seed = "3", tries = 200)
  void addShards_afterRebalance_movesNoShardAndSpansTheZones(
      @ForAll @IntRange(min = 2, max = 6) int nodesPerZone,
      @ForAll @IntRange(min = 1, max = 12) int shardCount,
      @ForAll @IntRange(min = 1, max = 12) int addedCount) {
    List<Node> nodes =
        createNodes(IntStream.range(0, 3 * nodesPerZone).map(id -> id % 3).boxed().toList());
    List<Shard> rebalanced =
        placeShards(
            nodes, placeShards(nodes.subList(0, 3), List.of(), shardCount, 3), shardCount, 3);

    List<Shard> after = addShards(nodes, rebalanced, shardCount + addedCount);

    assertThat(after).hasSize(shardCount + addedCount).startsWith(rebalanced.toArray(Shard[]::new));
    assertThat(after)
        .allSatisfy(
            shard ->
                assertThat(shard.replicas()).map(id -> id % 3).containsExactlyInAnyOrder(0, 1, 2));
  }

  @Test
  void addShards_threeNodesAreEmpty_placesTheShardOnThem() {
    List<Node> nodes = createNodes(List.of(0, 0, 0, 0, 0, 0));
    List<Shard> before = placeShards(nodes, List.of(), 1, 3);

    assertThat(addShards(nodes, before, 2))
        .extracting(Shard::replicas)
        .containsExactly(List.of(0, 1, 2), List.of(3, 4, 5));
  }

  @Test
  void addShards_threeNodesBecameSix_evensTheReplicasWithTheNewShardsAlone() {
    List<Node> nodes = createNodes(List.of(0, 1, 2, 0, 1, 2));
    List<Shard> rebalanced =
        placeShards(nodes, placeShards(nodes.subList(0, 3), List.of(), 3, 3), 3, 3);

    List<Shard> after = addShards(nodes, rebalanced, 6);

    assertThat(placeShards(nodes, after, 6, 3)).isEqualTo(after);
  }

  @Test
  void placeShards_zonesListedInBlocks_formsDisjointCopysetsAcrossZones() {
    List<Shard> shards = placeShards(createNodes(List.of(0, 0, 1, 1, 2, 2)), List.of(), 6, 3);

    assertThat(shards).extracting(Shard::replicas).containsOnly(List.of(0, 2, 4), List.of(1, 3, 5));
    assertThat(shards).extracting(Shard::preferredLeader).doesNotHaveDuplicates();
  }

  @Test
  void placeShards_nodeReplaced_movesOnlyItsReplicas() {
    List<Node> nodes = createNodes(List.of(0, 1, 2, 0, 1, 2, 0));
    List<Shard> before = placeShards(nodes.subList(0, 6), List.of(), 6, 3);

    List<Shard> after = placeShards(nodes.subList(1, 7), before, 6, 3);

    assertThat(after.subList(0, 3)).extracting(Shard::replicas).containsOnly(List.of(1, 2, 6));
    assertThat(after.subList(3, 6)).isEqualTo(before.subList(3, 6));
    assertThat(after).extracting(Shard::preferredLeader).doesNotHaveDuplicates();
  }

  @Test
  void placeShards_leastLoadedNodeIsUnreachable_givesItNoReplica() {
    List<Node> nodes = createNodes(List.of(0, 1, 2, 3, 0));
    List<Shard> before = placeShards(nodes.subList(0, 3), List.of(), 3, 3);

    List<Shard> after =
        new ShardPlacement(nodes.subList(1, 5), before, ClusterLoad.UNKNOWN)
            .balanceShards(3, Set.of(4));

    assertThat(after).extracting(Shard::replicas).containsOnly(List.of(1, 2, 3));
  }

  @Test
  void placeShards_afterInterruptedMove_dropsTheExtraReplicaOfABusyNode() {
    List<Shard> interrupted =
        List.of(
            new Shard(0, List.of(0, 1, 2, 3), 0, ShardState.ACTIVE),
            new Shard(1, List.of(0, 1, 2), 1, ShardState.ACTIVE));

    List<Shard> after = placeShards(createNodes(List.of(0, 1, 2, 3)), interrupted, 2, 3);

    assertThat(after.get(0).replicas()).hasSize(3).contains(0, 3);
  }

  @Property(seed = "1", tries = 60)
  void placeShards_oneShardPerNode_loadsAllNodesEqually(
      @ForAll @IntRange(min = 1, max = 48) int nodeCount) {
    List<Node> nodes = createNodes(IntStream.range(0, nodeCount).boxed().toList());

    List<Shard> shards = placeShards(nodes, List.of(), nodeCount, 3);

    assertThat(shards).extracting(Shard::preferredLeader).doesNotHaveDuplicates();
    for (Node node : nodes) {
      assertThat(shards)
          .filteredOn(shard -> shard.replicas().contains(node.id()))
          .hasSize(Math.min(3, nodeCount));
    }
  }

  @Property(seed = "2", tries = 300)
  void placeShards_nodesAddedAndRemoved_spansTheMostZonesAndIsStable(
      @ForAll @Size(min = 2, max = 14) List<@IntRange(max = 5) Integer> zones,
      @ForAll @IntRange(min = 1, max = 16) int shardCount,
      @ForAll boolean hasFiveReplicas) {
    int replicaCount = hasFiveReplicas ? 5 : 3;
    List<Node> allNodes = createNodes(zones);
    List<Node> nodes = allNodes.subList(1, allNodes.size());
    List<Shard> before =
        placeShards(allNodes.subList(0, allNodes.size() / 2), List.of(), shardCount, replicaCount);

    List<Shard> after = placeShards(nodes, before, shardCount + 1, replicaCount);

    int zoneCount = Set.copyOf(zones.subList(1, zones.size())).size();
    for (Shard shard : after) {
      assertThat(shard.replicas()).hasSize(Math.min(replicaCount, nodes.size())).doesNotContain(0);
      assertThat(shard.replicas().stream().map(zones::get).distinct())
          .hasSize(Math.min(replicaCount, zoneCount));
    }
    assertThat(placeShards(nodes, after, after.size(), replicaCount)).isEqualTo(after);
  }

  @Test
  void balanceShards_twoShardsHoldMostDataOrLoad_separatesThem() {
    List<Node> nodes = createNodes(List.of(0, 1, 2, 0, 1, 2));
    List<Shard> before = placeShards(nodes, List.of(), 6, 3);
    assertThat(before.get(0).replicas()).isEqualTo(before.get(1).replicas());

    for (boolean isData : List.of(true, false)) {
      List<ReplicaLoad> replicas =
          IntStream.range(0, 6)
              .mapToObj(
                  id ->
                      new ReplicaLoad(
                          id, isData && id < 2 ? 50L << 30 : 0, 0, !isData && id < 2 ? 5_000 : 0))
              .toList();
      ClusterLoad load = new ClusterLoad(List.of(createLoad(99, 0, replicas)));
      List<Shard> after = new ShardPlacement(nodes, before, load).balanceShards(3, Set.of());

      assertThat(after.get(0).replicas()).doesNotContainAnyElementsOf(after.get(1).replicas());
      assertThat(new ShardPlacement(nodes, after, load).balanceShards(3, Set.of()))
          .isEqualTo(after);
    }
  }

  @Test
  void balanceShards_newNodeLacksDiskOrMemory_givesItOnlyWhatFits() {
    List<Node> nodes = createNodes(List.of(0, 1, 2, 0, 1));
    List<Shard> before = placeShards(nodes.subList(0, 3), List.of(), 8, 3);
    List<ReplicaLoad> replicas =
        IntStream.range(0, 8).mapToObj(id -> new ReplicaLoad(id, 1L << 30, 1_500_000, 0)).toList();
    ClusterLoad load =
        new ClusterLoad(
            List.of(
                createLoad(99, 0, replicas),
                createLoad(3, 3L << 30, List.of()),
                createLoad(4, 1L << 40, List.of())));

    List<Shard> after = new ShardPlacement(nodes, before, load).balanceShards(3, Set.of());

    assertThat(after).filteredOn(shard -> shard.replicas().contains(3)).hasSize(1);
    assertThat(after).filteredOn(shard -> shard.replicas().contains(4)).hasSize(2);
  }

  @Property(seed = "4", tries = 200)
  void balanceShards_anyWeights_endsWithAStablePlacement(
      @ForAll @Size(min = 3, max = 12) List<@IntRange(max = 3) Integer> zones,
      @ForAll @Size(min = 1, max = 40) List<@IntRange(max = 50) Integer> gibibytes) {
    List<Node> nodes = createNodes(zones);
    List<Shard> before = placeShards(nodes.subList(0, 3), List.of(), gibibytes.size(), 3);
    List<ReplicaLoad> replicas =
        IntStream.range(0, gibibytes.size())
            .mapToObj(id -> new ReplicaLoad(id, (long) gibibytes.get(id) << 30, 0, 0))
            .toList();
    ClusterLoad load = new ClusterLoad(List.of(createLoad(99, 0, replicas)));

    List<Shard> after = new ShardPlacement(nodes, before, load).balanceShards(3, Set.of());

    assertThat(new ShardPlacement(nodes, after, load).balanceShards(3, Set.of())).isEqualTo(after);
  }

  /** The node has 1 GiB for allowances. */
  private static NodeLoad createLoad(int nodeId, long diskBytes, List<ReplicaLoad> replicas) {
    return new NodeLoad(nodeId, diskBytes, diskBytes, 1L << 30, 320, 1, 0, replicas);
  }

  private static List<Shard> addShards(List<Node> nodes, List<Shard> current, int shardCount) {
    return new ShardPlacement(nodes, current, ClusterLoad.UNKNOWN).addShards(shardCount, 3);
  }

  private static List<Shard> placeShards(
      List<Node> nodes, List<Shard> current, int shardCount, int replicaCount) {
    return ShardPlacement.placeShards(nodes, current, shardCount, replicaCount, ShardState.ACTIVE);
  }

  private static List<Node> createNodes(List<Integer> zones) {
    return IntStream.range(0, zones.size())
        .mapToObj(id -> new Node(id, new Address("host" + id, 7400), "zone" + zones.get(id), 7401))
        .toList();
  }
}
