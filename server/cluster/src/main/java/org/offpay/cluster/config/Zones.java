package org.offpay.cluster.config;

import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.offpay.cluster.config.Topology.Gateway;
import org.offpay.cluster.config.Topology.Node;
import org.offpay.cluster.config.Topology.Shard;

/** What the loss of a whole zone means for a topology's shards and clients. */
public final class Zones {
  private static final int MIN_REDUNDANT_REPLICA_COUNT = 3;

  private Zones() {}

  /**
   * Returns the zone whose loss would leave {@code shard} without a majority. It is empty if the
   * cluster does not aim to survive that: all nodes are in one zone, or the shard has under three
   * replicas.
   */
  public static Optional<String> findMajorityZone(Topology topology, Shard shard) {
    return listCriticalZones(topology, shard.replicas().size(), shard.replicas()).stream()
        .findFirst();
  }

  /**
   * Returns the zones whose loss would leave too few of {@code workingNodeIds} for a majority of
   * {@code memberCount}. It is empty in the same cases as {@link #findMajorityZone}.
   */
  public static List<String> listCriticalZones(
      Topology topology, int memberCount, List<Integer> workingNodeIds) {
    if (memberCount < MIN_REDUNDANT_REPLICA_COUNT
        || topology.nodes().stream().map(Node::zone).distinct().count() == 1) {
      return List.of();
    }
    return workingNodeIds.stream()
        .flatMap(nodeId -> topology.findNode(nodeId).stream())
        .collect(groupingBy(Node::zone, counting()))
        .entrySet()
        .stream()
        .filter(zone -> workingNodeIds.size() - zone.getValue() <= memberCount / 2)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Returns the gateways that serve phones, in their order of failover. */
  public static List<Gateway> listPublicGateways(List<Gateway> gateways) {
    return interleaveGateways(gateways.stream().filter(Gateway::servesPublicApi).toList());
  }

  /** Returns the distinct URLs under which phones reach those. */
  public static List<URI> listPublicUrls(List<Gateway> gateways) {
    return listPublicGateways(gateways).stream().map(Gateway::resolvePublicUrl).distinct().toList();
  }

  /**
   * Spreads each zone's gateways evenly over the list. A client that fails over to the next gateway
   * then leaves a silent zone with its second attempt, if the zones are of equal size.
   */
  public static List<Gateway> interleaveGateways(List<Gateway> gateways) {
    Map<String, List<Gateway>> gatewaysByZone =
        gateways.stream().collect(groupingBy(Gateway::resolveZone));
    return gateways.stream()
        .sorted(
            comparingDouble(
                    (Gateway gateway) -> {
                      List<Gateway> members =
                          requireNonNull(gatewaysByZone.get(gateway.resolveZone()));
                      return (members.indexOf(gateway) + 0.5) / members.size();
                    })
                .thenComparingInt(
                    gateway ->
                        requireNonNull(gatewaysByZone.get(gateway.resolveZone())).get(0).id()))
        .toList();
  }
}
