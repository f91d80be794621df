package org.offpay.admin.provision;

import java.net.URI;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.ClusterConfig;
import org.offpay.cluster.config.GatewayRole;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.Gateway;
import org.offpay.cluster.config.Topology.Node;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.cluster.config.Topology.ShardState;
import org.offpay.ledger.api.Limits;
import org.offpay.ledgerclient.placement.ShardPlacement;

/**
 * The servers of a new cluster, as an operator specifies them.
 *
 * @param nodeSpecs each {@code host[:port][@zone]}; the monitoring port follows the port
 * @param gatewaySpecs each {@code host[:port][@zone]}; the bank and monitoring ports follow the
 *     port
 * @param bankGatewaySpecs the gateways that serve the bank API; one that is also in {@code
 *     gatewaySpecs} has both roles. If it is empty, that is the last of {@code gatewaySpecs}, or if
 *     they are all on one host, each has both roles.
 */
public record ClusterLayout(
    List<String> nodeSpecs,
    List<String> gatewaySpecs,
    List<String> bankGatewaySpecs,
    int shardCount,
    int replicaCount,
    BalancerUrls balancerUrls) {
  public static final int DEFAULT_NODE_PORT = 7400;
  public static final int DEFAULT_GATEWAY_PORT = 8443;
  public static final int NODE_PORT_COUNT = 2;
  public static final int GATEWAY_PORT_COUNT = 3;
  private static final int SHARDS_PER_NODE = 4;

  public ClusterLayout {
    if (nodeSpecs.isEmpty() || gatewaySpecs.isEmpty()) {
      throw new IllegalArgumentException(
          "a cluster needs at least 1 node and 1 gateway, got %d and %d"
              .formatted(nodeSpecs.size(), gatewaySpecs.size()));
    }
    Limits.requireRange("shard count", shardCount, 1, Limits.MAX_SHARD_COUNT);
    ClusterConfig.checkReplicaCount(replicaCount);
  }

  public ClusterLayout(
      List<String> nodeSpecs,
      List<String> gatewaySpecs,
      List<String> bankGatewaySpecs,
      int shardCount,
      int replicaCount) {
    this(nodeSpecs, gatewaySpecs, bankGatewaySpecs, shardCount, replicaCount, BalancerUrls.NONE);
  }

  public ClusterLayout(
      List<String> nodeSpecs, List<String> gatewaySpecs, int shardCount, int replicaCount) {
    this(nodeSpecs, gatewaySpecs, List.of(), shardCount, replicaCount);
  }

  /**
   * Returns the default for a new cluster. Shards cannot be split, so it lets the same wallets use
   * four times as many nodes later.
   */
  public static int selectShardCount(int nodeCount) {
    return Math.min(SHARDS_PER_NODE * nodeCount, Limits.MAX_SHARD_COUNT);
  }

  public ClusterLayout withShardCount(int newShardCount) {
    return new ClusterLayout(
        nodeSpecs, gatewaySpecs, bankGatewaySpecs, newShardCount, replicaCount, balancerUrls);
  }

  /** Throws if a server's specification is malformed, or two servers share a port. */
  public void checkAddresses() {
    createTopology(shardCount);
  }

  Topology createTopology(int foundingShardCount) {
    List<Node> nodes =
        IntStream.range(0, nodeSpecs.size())
            .mapToObj(id -> parseNode(id, nodeSpecs.get(id)))
            .toList();
    List<Gateway> gateways = createGateways().stream().map(balancerUrls::applyTo).toList();
    checkDistinctAddresses(nodes, gateways);
    List<Shard> shards =
        ShardPlacement.placeShards(nodes, List.of(), shardCount, replicaCount, ShardState.ACTIVE);
    return new Topology(foundingShardCount, nodes, gateways, shards, List.of());
  }

  private List<Gateway> createGateways() {
    List<Gateway> listed =
        IntStream.range(0, gatewaySpecs.size())
            .mapToObj(id -> parseGateway(id, gatewaySpecs.get(id)))
            .toList();
    if (bankGatewaySpecs.isEmpty()) {
      boolean isOneHost =
          listed.stream().map(gateway -> gateway.publicAddress().host()).distinct().count() == 1;
      return isOneHost
          ? listed
          : listed.stream()
              .map(
                  gateway ->
                      gateway.withRole(
                          gateway.id() == listed.size() - 1
                              ? GatewayRole.BANK
                              : GatewayRole.PUBLIC))
              .toList();
    }

    List<Address> listedAddresses = listed.stream().map(Gateway::publicAddress).toList();
    List<Gateway> gateways = new ArrayList<>(listed);
    gateways.replaceAll(gateway -> gateway.withRole(GatewayRole.PUBLIC));
    for (String spec : bankGatewaySpecs) {
      Gateway gateway = parseGateway(gateways.size(), spec);
      int index = listedAddresses.indexOf(gateway.publicAddress());
      if (index < 0) {
        gateways.add(gateway.withRole(GatewayRole.BANK));
      } else {
        Gateway both = listed.get(index);
        gateways.set(index, both.zone() == null ? both.withZone(gateway.zone()) : both);
      }
    }
    return gateways;
  }

  /** Parses {@code host[:port][@zone]}. Without a zone, each host is its own. */
  public static Node parseNode(int id, String spec) {
    String[] parts = splitZone("node", spec);
    Address address = parseAddress(parts[0], DEFAULT_NODE_PORT);
    String zone = parts.length == 2 ? parseZone(parts[1]) : address.host();
    return new Node(id, address, zone, address.port() + 1);
  }

  /** Parses {@code host[:port][@zone]}. */
  public static Gateway parseGateway(int id, String spec) {
    String[] parts = splitZone("gateway", spec);
    Address address = parseAddress(parts[0], DEFAULT_GATEWAY_PORT);
    return new Gateway(
            id, address, new Address(address.host(), address.port() + 1), address.port() + 2)
        .withZone(parts.length == 2 ? parseZone(parts[1]) : null);
  }

  /** Returns the zone's name as the topology stores it. */
  public static String parseZone(String text) {
    if (text.isBlank() || text.contains("@")) {
      throw new IllegalArgumentException("zone '" + text + "' must be a name without '@'");
    }
    return text.strip().toLowerCase(Locale.ROOT);
  }

  private static String[] splitZone(String serverKind, String spec) {
    String[] parts = spec.toLowerCase(Locale.ROOT).split("@", -1);
    if (parts.length > 2 || parts[parts.length - 1].isBlank()) {
      throw new IllegalArgumentException(serverKind + " '" + spec + "' must be host[:port][@zone]");
    }
    return parts;
  }

  /** Throws if two listeners would bind the same port of one host. */
  public static void checkDistinctAddresses(List<Node> nodes, List<Gateway> gateways) {
    List<Address> addresses = new ArrayList<>();
    for (Node node : nodes) {
      addresses.addAll(List.of(node.address(), node.getMonitoringAddress()));
    }
    for (Gateway gateway : gateways) {
      addresses.addAll(
          List.of(gateway.publicAddress(), gateway.bankAddress(), gateway.getMonitoringAddress()));
    }
    Set<Address> seen = new HashSet<>();
    for (Address address : addresses) {
      if (!seen.add(address)) {
        throw new IllegalArgumentException(
            "two servers would listen on %s: a node uses %d consecutive ports and a gateway %d"
                .formatted(address, NODE_PORT_COUNT, GATEWAY_PORT_COUNT));
      }
    }
  }

  private static Address parseAddress(String text, int defaultPort) {
    String stripped = text.strip();
    boolean hasPort = stripped.contains(":") && !stripped.endsWith("]");
    Address address = Address.parse(hasPort ? stripped : stripped + ":" + defaultPort);
    if (URI.create("https://" + address).getHost() == null) {
      throw new IllegalArgumentException(
          "the host of '"
              + text
              + "' is not valid in a URL; use only letters, digits, '-' and '.'");
    }
    if (address.port() == 0) {
      throw new IllegalArgumentException("the port of '" + text + "' must not be 0");
    }
    return address;
  }
}
