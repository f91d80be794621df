package org.offpay.cluster.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.offpay.cluster.config.Topology.Gateway;
import org.offpay.cluster.config.Topology.Node;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.cluster.config.Topology.ShardState;

class ZonesTest {
  @Test
  void findMajorityZone_zoneWithoutWhichNoMajorityRemains_isReturned() {
    assertThat(findMajorityZone("abb", 3)).contains("b");
    assertThat(findMajorityZone("aaab", 3)).contains("a");
    assertThat(findMajorityZone("abcc", 4)).contains("c");
    assertThat(findMajorityZone("aaabc", 5)).contains("a");
  }

  @Test
  void findMajorityZone_shardSurvivesEachLoss_isEmpty() {
    assertThat(findMajorityZone("abc", 3)).isEmpty();
    assertThat(findMajorityZone("aabbc", 5)).isEmpty();
  }

  @Test
  void findMajorityZone_oneZoneOrNoRedundancy_isEmpty() {
    assertThat(findMajorityZone("aaa", 3)).isEmpty();
    assertThat(findMajorityZone("ab", 2)).isEmpty();
  }

  @Test
  void interleaveGateways_equalZonesInAnyOrder_haveNoNeighborInTheirOwnZone() {
    assertThat(interleaveZones("aaabbbccc")).isEqualTo("abcabcabc");
    assertThat(interleaveZones("abccba")).isEqualTo("abcabc");
  }

  @Test
  void interleaveGateways_unequalZones_spreadsTheSmallerOne() {
    assertThat(interleaveZones("aaaabb")).isEqualTo("abaaba");
  }

  /** Each letter of {@code zones} is a node's zone, and the first nodes hold the shard. */
  private static Optional<String> findMajorityZone(String zones, int replicaCount) {
    List<Node> nodes =
        IntStream.range(0, zones.length())
            .mapToObj(id -> new Node(id, new Address("db" + id, 1), zones.substring(id, id + 1), 2))
            .toList();
    Shard shard =
        new Shard(0, IntStream.range(0, replicaCount).boxed().toList(), 0, ShardState.ACTIVE);
    return Zones.findMajorityZone(
        new Topology(1, nodes, List.of(), List.of(shard), List.of()), shard);
  }

  private static String interleaveZones(String zones) {
    Address address = new Address("pay", 1);
    List<Gateway> gateways =
        IntStream.range(0, zones.length())
            .mapToObj(
                id -> new Gateway(id, address, address, 2).withZone(zones.substring(id, id + 1)))
            .toList();
    return String.join(
        "", Zones.interleaveGateways(gateways).stream().map(Gateway::resolveZone).toList());
  }
}
