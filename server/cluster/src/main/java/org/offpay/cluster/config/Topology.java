package org.offpay.cluster.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigInteger;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;
import org.offpay.cluster.tls.TlsCredentials;

/**
 * The members of a cluster and the placement of its shards.
 *
 * @param foundingShardCount shard count at {@code init}; it fixes each external reference's
 *     directory shard and never changes
 * @param shards ordered by id, which starts at 0; active shards precede joining shards
 * @param revokedCertificates hexadecimal serial numbers of TLS certificates that are refused, and
 *     the results of {@link Identity#encodeHolderRevocation} and {@link
 *     Identity#encodeGenerationRevocation}
 */
public record Topology(
    int foundingShardCount,
    List<Node> nodes,
    List<Gateway> gateways,
    List<Shard> shards,
    List<String> revokedCertificates) {
  /** Name of the cluster document that holds the current topology. */
  public static final String DOCUMENT_NAME = "topology";

  /**
   * The value of {@code offpay_topology_format} on servers that read the zones and URLs of
   * gateways.
   */
  public static final int FORMAT = 2;

  /** A ledger node, with the address that it advertises and its failure zone. */
  public record Node(int id, Address address, String zone, int monitoringPort) {
    public Node {
      check(id >= 0, "id must not be negative, got %d", id);
      Address.checkPort("monitoring_port", monitoringPort);
    }

    public Address getMonitoringAddress() {
      return new Address(address.host(), monitoringPort);
    }
  }

  /**
   * A gateway, with the addresses of its public API and its bank API. It listens only on those of
   * its role.
   *
   * @param role null for both, which is the only form that releases before 0.6.0 read
   * @param zone null for a zone named after its host, the only form that releases before 0.8.0 read
   * @param publicUrl that of a load balancer in front of the public API; null for none, as in those
   *     releases
   * @param bankUrl the same for the bank API
   */
  public record Gateway(
      int id,
      Address publicAddress,
      Address bankAddress,
      int monitoringPort,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable GatewayRole role,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String zone,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable URI publicUrl,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable URI bankUrl) {
    public Gateway {
      role = role == GatewayRole.BOTH ? null : role;
      check(id >= 0, "id must not be negative, got %d", id);
      Address.checkPort("monitoring_port", monitoringPort);
    }

    public Gateway(int id, Address publicAddress, Address bankAddress, int monitoringPort) {
      this(id, publicAddress, bankAddress, monitoringPort, null, null, null, null);
    }

    public Address getMonitoringAddress() {
      return new Address(bankAddress.host(), monitoringPort);
    }

    public boolean servesPublicApi() {
      return role != GatewayRole.BANK;
    }

    public boolean servesBankApi() {
      return role != GatewayRole.PUBLIC;
    }

    public Identity toIdentity() {
      return new Identity(
          role == null ? Role.GATEWAY : role.getCertificateRole(), Identity.ofGateway(id).name());
    }

    public Gateway withRole(GatewayRole newRole) {
      return new Gateway(
          id, publicAddress, bankAddress, monitoringPort, newRole, zone, publicUrl, bankUrl);
    }

    public Gateway withZone(@Nullable String newZone) {
      return new Gateway(
          id, publicAddress, bankAddress, monitoringPort, role, newZone, publicUrl, bankUrl);
    }

    public Gateway withUrls(@Nullable URI newPublicUrl, @Nullable URI newBankUrl) {
      return new Gateway(
          id, publicAddress, bankAddress, monitoringPort, role, zone, newPublicUrl, newBankUrl);
    }

    /** Returns the URL under which phones reach this gateway. */
    public URI resolvePublicUrl() {
      return publicUrl == null ? URI.create("https://" + publicAddress) : publicUrl;
    }

    public String resolveZone() {
      return zone == null ? publicAddress.host() : zone;
    }
  }

  /** A Raft group. {@code replicas} and {@code preferredLeader} are node ids. */
  public record Shard(int id, List<Integer> replicas, int preferredLeader, ShardState state) {
    public Shard {
      replicas = List.copyOf(replicas);
      checkDistinct("replicas", replicas);
      check(
          replicas.contains(preferredLeader),
          "preferred_leader %d is not in replicas %s",
          preferredLeader,
          replicas);
    }
  }

  /** Whether a shard may hold wallets. */
  public enum ShardState {
    /** Its Raft group runs, but no wallet is assigned to it yet. */
    JOINING,
    ACTIVE
  }

  public Topology {
    nodes = List.copyOf(nodes);
    gateways = List.copyOf(gateways);
    shards = List.copyOf(shards);
    revokedCertificates = List.copyOf(revokedCertificates);
    List<Integer> nodeIds = nodes.stream().map(Node::id).toList();
    checkDistinct("nodes", nodeIds);
    checkDistinct("gateways", gateways.stream().map(Gateway::id).toList());
    checkShards(shards, nodeIds);
    int activeCount = countActive(shards);
    check(
        foundingShardCount >= 1 && foundingShardCount <= activeCount,
        "founding_shard_count must be between 1 and the %d active shards, got %d",
        activeCount,
        foundingShardCount);
    for (String serial : revokedCertificates) {
      check(
          serial.matches("\\p{XDigit}+"),
          "revoked_certificates must hold hexadecimal serial numbers, got \"%s\"",
          serial);
    }
  }

  public int getActiveShardCount() {
    return countActive(shards);
  }

  public Optional<Node> findNode(int nodeId) {
    return nodes.stream().filter(node -> node.id() == nodeId).findFirst();
  }

  public Node getNode(int nodeId) {
    return findNode(nodeId)
        .orElseThrow(() -> new IllegalArgumentException("the topology has no node " + nodeId));
  }

  public Gateway getGateway(int gatewayId) {
    return gateways.stream()
        .filter(gateway -> gateway.id() == gatewayId)
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("the topology has no gateway " + gatewayId));
  }

  /** Returns an id above those of all present and removed gateways. It never decreases. */
  public int findNextGatewayId() {
    int id = gateways.stream().mapToInt(Gateway::id).max().orElse(-1) + 1;
    while (isHolderRevoked(Identity.ofGateway(id).name())) {
      id++;
    }
    return id;
  }

  public Shard getShard(int shardId) {
    check(shardId >= 0 && shardId < shards.size(), "the topology has no shard %d", shardId);
    return shards.get(shardId);
  }

  /** Returns the shards that have a replica on {@code nodeId}. */
  public List<Shard> getShardsOn(int nodeId) {
    return shards.stream().filter(shard -> shard.replicas().contains(nodeId)).toList();
  }

  public Topology withNodes(List<Node> newNodes) {
    return new Topology(foundingShardCount, newNodes, gateways, shards, revokedCertificates);
  }

  public Topology withGateways(List<Gateway> newGateways) {
    return new Topology(foundingShardCount, nodes, newGateways, shards, revokedCertificates);
  }

  public Topology withShards(List<Shard> newShards) {
    return new Topology(foundingShardCount, nodes, gateways, newShards, revokedCertificates);
  }

  public Topology withRevokedCertificates(List<String> serialNumbers) {
    return new Topology(foundingShardCount, nodes, gateways, shards, serialNumbers);
  }

  /** Returns a copy that also refuses {@code serialNumbers}. */
  public Topology revokeCertificates(List<String> serialNumbers) {
    return withRevokedCertificates(
        Stream.concat(revokedCertificates.stream(), serialNumbers.stream()).distinct().toList());
  }

  /** Returns a copy that refuses every certificate of {@code holderName}, whatever its serial. */
  public Topology revokeHolder(String holderName) {
    return revokeCertificates(List.of(Identity.encodeHolderRevocation(holderName)));
  }

  public boolean isHolderRevoked(String holderName) {
    return revokedCertificates.contains(Identity.encodeHolderRevocation(holderName));
  }

  /** Returns a copy that refuses every certificate issued to {@code holderName} until now. */
  public Topology revokeGeneration(String holderName) {
    return revokeCertificates(
        List.of(Identity.encodeGenerationRevocation(holderName, getGeneration(holderName))));
  }

  /**
   * Returns the generation of a new certificate for {@code holderName}: the first unrevoked one.
   */
  public int getGeneration(String holderName) {
    int generation = 0;
    while (revokedCertificates.contains(
        Identity.encodeGenerationRevocation(holderName, generation))) {
      generation++;
    }
    return generation;
  }

  public boolean isCertificateRevoked(String serialNumber, Identity holder) {
    Set<BigInteger> numbers =
        TlsCredentials.getRevocationNumbers(new BigInteger(serialNumber, 16), holder);
    return revokedCertificates.stream()
        .anyMatch(entry -> numbers.contains(new BigInteger(entry, 16)));
  }

  private static int countActive(List<Shard> shards) {
    return (int) shards.stream().filter(shard -> shard.state() == ShardState.ACTIVE).count();
  }

  private static void checkShards(List<Shard> shards, List<Integer> nodeIds) {
    int activeCount = countActive(shards);
    for (int index = 0; index < shards.size(); index++) {
      Shard shard = shards.get(index);
      check(shard.id() == index, "shards[%d].id must be %d, got %d", index, index, shard.id());
      check(
          nodeIds.containsAll(shard.replicas()),
          "shards[%d].replicas %s must be among the node ids %s",
          index,
          shard.replicas(),
          nodeIds);
      check(
          index >= activeCount || shard.state() == ShardState.ACTIVE,
          "shards[%d] is joining but precedes an active shard",
          index);
    }
  }

  private static void checkDistinct(String field, List<Integer> ids) {
    check(Set.copyOf(ids).size() == ids.size(), "%s has a duplicate id: %s", field, ids);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void check(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new IllegalArgumentException(format.formatted(arguments));
    }
  }
}
