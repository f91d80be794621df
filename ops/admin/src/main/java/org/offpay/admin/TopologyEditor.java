package org.offpay.admin;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.provision.BalancerUrls;
import org.offpay.admin.provision.CertificateAuthority;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.GatewayRole;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.Gateway;
import org.offpay.cluster.config.Topology.Node;
import org.offpay.cluster.monitoring.CertificateMetrics;
import org.offpay.cluster.monitoring.MonitoringServer;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.protocol.keys.Curve25519Key;

/**
 * Adds and removes the servers of a running cluster. An addition needs the offline directory, but
 * not the root key in it, and a removal neither. Without that key, the key ring follows at its next
 * change.
 */
public final class TopologyEditor {
  private final ClusterAdmin admin;
  private final ClusterDirectory directory;
  private final CertificateAuthority authority;

  public TopologyEditor(ClusterAdmin admin) {
    this.admin = admin;
    directory = admin.getDirectory();
    authority = new CertificateAuthority(directory.getPath());
  }

  /**
   * Writes the directory of a new node, admits it without replicas, and gives it the online keys.
   */
  public ServerId addNode(String spec) throws IOException {
    directory.requireOfflineDirectory();
    Topology current = admin.fetchTopology();
    for (Node existing : current.nodes()) {
      if (existing.equals(ClusterLayout.parseNode(existing.id(), spec))) {
        return completeAddition(ServerId.ofNode(existing.id()), current);
      }
    }
    ServerId server = findUnusedId(ServerId.Kind.NODE);
    Node node = ClusterLayout.parseNode(server.index(), spec);
    UnaryOperator<Topology> change = topology -> topology.withNodes(append(topology.nodes(), node));
    writeServer(server, change);
    revokeEarlierNonMembers(server);
    addKeyRecipient(server);
    admin.updateTopology(change);
    return server;
  }

  /**
   * Writes the directory of a new gateway, admits it and gives it the bank's online keys.
   *
   * @param role null for public, or for both while every gateway has both roles
   */
  public ServerId addGateway(String spec, @Nullable GatewayRole role) throws IOException {
    directory.requireOfflineDirectory();
    Topology current = admin.fetchTopology();
    for (Gateway existing : current.gateways()) {
      GatewayRole expectedRole =
          requireNonNullElse(role, requireNonNullElse(existing.role(), GatewayRole.BOTH));
      if (BalancerUrls.NONE
          .applyTo(existing)
          .equals(ClusterLayout.parseGateway(existing.id(), spec).withRole(expectedRole))) {
        return completeAddition(ServerId.ofGateway(existing.id()), current);
      }
    }
    ServerId server = findUnusedId(ServerId.Kind.GATEWAY);
    boolean hasRoles = hasRoles(current);
    Gateway parsed =
        ClusterLayout.parseGateway(server.index(), spec)
            .withRole(requireNonNullElse(role, hasRoles ? GatewayRole.PUBLIC : GatewayRole.BOTH));
    Gateway gateway = BalancerUrls.findShared(current.gateways(), parsed).applyTo(parsed);
    if (!hasRoles && gateway.role() != null) {
      requireRoleSupport();
    }
    if (gateway.zone() != null) {
      requireZoneSupport();
    }
    UnaryOperator<Topology> change =
        topology -> topology.withGateways(append(topology.gateways(), gateway));
    writeServer(server, change);
    revokeEarlierNonMembers(server);
    addKeyRecipient(server);
    admin.updateTopology(change);
    return server;
  }

  /**
   * Gives gateways {@code role} in the topology and in new certificates. Each keeps its rights
   * until its old certificate is revoked. Repeating it completes an interrupted change.
   */
  public void setGatewayRole(List<ServerId> servers, GatewayRole role) throws IOException {
    directory.requireOfflineDirectory();
    Topology current = admin.fetchTopology();
    for (ServerId server : servers) {
      if (server.isNode()) {
        throw new IllegalArgumentException(server + " is not a gateway");
      }
      current.getGateway(server.index());
    }
    UnaryOperator<Topology> change =
        topology ->
            topology.withGateways(
                topology.gateways().stream()
                    .map(
                        gateway ->
                            servers.contains(ServerId.ofGateway(gateway.id()))
                                ? gateway.withRole(role)
                                : gateway)
                    .toList());
    Topology changed = change.apply(current);
    requireBothApis(changed.gateways());
    if (!hasRoles(current)) {
      requireRoleSupport();
    }

    for (ServerId server : servers) {
      new CertificateOperations(directory).updateCertificate(server, changed);
    }
    admin.updateTopology(change);
  }

  /**
   * Sets the URL of the load balancer in front of one API, and returns the gateways that got a new
   * certificate. Repeating it completes an interrupted change.
   *
   * @param api {@code PUBLIC} or {@code BANK}
   * @param url null for none
   * @param servers empty for all gateways
   */
  public List<ServerId> setBalancerUrl(GatewayRole api, @Nullable URI url, List<ServerId> servers)
      throws IOException {
    if (api == GatewayRole.BOTH) {
      throw new IllegalArgumentException("API must be public or bank, got both");
    }
    Topology current = admin.fetchTopology();
    List<ServerId> gateways =
        current.gateways().stream().map(gateway -> ServerId.ofGateway(gateway.id())).toList();
    for (ServerId server : servers) {
      if (!gateways.contains(server)) {
        throw new IllegalArgumentException(server + " is not a gateway of the topology");
      }
    }
    if (current.gateways().stream()
        .allMatch(gateway -> gateway.equals(BalancerUrls.NONE.applyTo(gateway)))) {
      requireMetric(
          MonitoringServer.TOPOLOGY_FORMAT_METRIC, "load balancer URLs need release 0.8.0");
    }
    List<ServerId> selected = servers.isEmpty() ? gateways : servers;
    UnaryOperator<Gateway> changeGateway =
        gateway -> {
          if (!selected.contains(ServerId.ofGateway(gateway.id()))) {
            return gateway;
          }
          return api == GatewayRole.PUBLIC
              ? gateway.withUrls(url, gateway.bankUrl())
              : gateway.withUrls(gateway.publicUrl(), url);
        };
    UnaryOperator<Topology> change =
        topology -> topology.withGateways(topology.gateways().stream().map(changeGateway).toList());
    List<ServerId> renewed = new ArrayList<>();
    for (ServerId server : selected) {
      if (new CertificateOperations(directory).updateCertificate(server, change.apply(current))) {
        renewed.add(server);
      }
    }
    admin.updateTopology(change);
    return renewed;
  }

  /** Moves no replica: {@link ShardMover#rebalanceShards} does that. */
  public void setZone(List<ServerId> servers, String zoneText) throws IOException {
    String zone = ClusterLayout.parseZone(zoneText);
    List<ServerId> members = ServerId.listServers(admin.fetchTopology());
    for (ServerId server : servers) {
      if (!members.contains(server)) {
        throw new IllegalArgumentException("the topology has no " + server);
      }
    }
    if (!servers.stream().allMatch(ServerId::isNode)) {
      requireZoneSupport();
    }
    UnaryOperator<Node> changeNode =
        node ->
            servers.contains(ServerId.ofNode(node.id()))
                ? new Node(node.id(), node.address(), zone, node.monitoringPort())
                : node;
    UnaryOperator<Gateway> changeGateway =
        gateway ->
            servers.contains(ServerId.ofGateway(gateway.id())) ? gateway.withZone(zone) : gateway;
    admin.updateTopology(
        topology ->
            topology
                .withNodes(topology.nodes().stream().map(changeNode).toList())
                .withGateways(topology.gateways().stream().map(changeGateway).toList()));
  }

  /**
   * Removes a running or dead server and revokes its certificates. A node's replicas first move to
   * the other nodes. Repeating it completes an interrupted removal.
   *
   * @param discardsSpool whether a gateway is removed even if its spool is not known to be empty
   */
  public void removeServer(ServerId server, ShardMover mover, boolean discardsSpool)
      throws IOException {
    List<String> serialNumbers = listSerialNumbers(server.toString());
    Topology current = admin.fetchTopology();
    if (!ServerId.listServers(current).contains(server)
        && (current.isHolderRevoked(server.toString())
            || !serialNumbers.isEmpty()
            || isKeyRecipient(server))) {
      revokeNonMembers(List.of(server));
      directory.writeTopology(admin.fetchTopology());
      RevocationPropagation.waitForNodes(admin.getLedger(), admin.getLedger().getTopologyWatcher());
      return;
    }
    if (server.isNode()) {
      Node node = current.getNode(server.index());
      mover.drainNode(
          node,
          () ->
              deleteServer(server, topology -> topology.withNodes(remove(topology.nodes(), node))));
    } else {
      Gateway gateway = current.getGateway(server.index());
      if (current.gateways().size() == 1) {
        throw new IllegalArgumentException(server + " is the only gateway: add another first");
      }
      requireBothApis(remove(current.gateways(), gateway));
      if (!discardsSpool) {
        requireEmptySpool(gateway);
      }

      deleteServer(server, topology -> topology.withGateways(remove(topology.gateways(), gateway)));
    }
  }

  private void deleteServer(ServerId server, UnaryOperator<Topology> change) throws IOException {
    List<String> serialNumbers = listSerialNumbers(server.toString());
    if (hasPlainRootKey() && isKeyRecipient(server)) {
      new KeyOperations(admin).updateRing(editor -> editor.removeRecipient(server.toString()));
    }
    admin.updateTopology(
        topology ->
            change
                .apply(topology)
                .revokeCertificates(serialNumbers)
                .revokeHolder(server.toString()));
    RevocationPropagation.waitForNodes(admin.getLedger(), admin.getLedger().getTopologyWatcher());
  }

  private boolean hasPlainRootKey() {
    return KeyFiles.hasPlainRootKey(directory.getOfflineDirectory());
  }

  /** A revocation by name covers the certificates that are not listed here. */
  private List<String> listSerialNumbers(String name) {
    return Files.isDirectory(directory.getOfflineDirectory())
        ? authority.listSerialNumbers(name)
        : List.of();
  }

  private void addKeyRecipient(ServerId server) throws IOException {
    if (!hasPlainRootKey()) {
      new KeyOperations(admin).grantKeys(server);
      return;
    }
    Path serverDirectory = directory.getServerDirectory(server);
    Curve25519Key wrappingKey = KeyFiles.createWrappingKey(serverDirectory);
    KeyFiles.writeInitialRing(
        serverDirectory,
        new KeyOperations(admin)
            .updateRing(editor -> editor.addRecipient(server.toString(), wrappingKey)));
  }

  /** An interrupted addition leaves a server with credentials outside the topology. */
  private void revokeEarlierNonMembers(ServerId added) throws IOException {
    revokeNonMembers(
        IntStream.range(0, added.index())
            .mapToObj(index -> new ServerId(added.kind(), index))
            .toList());
  }

  /** Revokes those of {@code servers} that the topology lacks, and gives them no later bank key. */
  private void revokeNonMembers(List<ServerId> servers) throws IOException {
    Topology topology = admin.fetchTopology();
    if (!listNonMemberNames(topology, servers).stream().allMatch(topology::isHolderRevoked)) {
      // The membership is checked again in the update, because an earlier addition may still
      // commit.
      admin.updateTopology(
          latest -> {
            Topology changed = latest;
            for (String name : listNonMemberNames(latest, servers)) {
              changed = changed.revokeCertificates(listSerialNumbers(name)).revokeHolder(name);
            }
            return changed;
          });
    }
    List<String> names = listNonMemberNames(admin.fetchTopology(), servers);
    KeyOperations keys = new KeyOperations(admin);
    if (hasPlainRootKey()
        && keys.fetchRing().recipients().stream()
            .anyMatch(recipient -> names.contains(recipient.name()))) {
      keys.updateRing(editor -> names.forEach(editor::removeRecipient));
    }
  }

  private static List<String> listNonMemberNames(Topology topology, List<ServerId> servers) {
    List<ServerId> members = ServerId.listServers(topology);
    return servers.stream()
        .filter(server -> !members.contains(server))
        .map(ServerId::toString)
        .toList();
  }

  /** Finishes an addition that was committed after its command had timed out. */
  private ServerId completeAddition(ServerId server, Topology current) throws IOException {
    if (directory.listServers().contains(server)
        || !Files.isDirectory(directory.getServerDirectory(server))) {
      throw new IllegalArgumentException(server + " already has this address");
    }
    directory.writeTopology(current);
    return server;
  }

  private static boolean hasRoles(Topology topology) {
    return topology.gateways().stream().anyMatch(gateway -> gateway.role() != null);
  }

  private static void requireBothApis(List<Gateway> gateways) {
    boolean hasPublicApi = gateways.stream().anyMatch(Gateway::servesPublicApi);
    if (!hasPublicApi || gateways.stream().noneMatch(Gateway::servesBankApi)) {
      throw new IllegalArgumentException(
          "no gateway would serve the %s API: add one first"
              .formatted(hasPublicApi ? "bank" : "public"));
    }
  }

  private void requireRoleSupport() {
    requireMetric(CertificateMetrics.SERIAL_METRIC, "gateway roles need release 0.6.0");
  }

  private void requireZoneSupport() {
    if (admin.fetchTopology().gateways().stream().allMatch(gateway -> gateway.zone() == null)) {
      requireMetric(MonitoringServer.TOPOLOGY_FORMAT_METRIC, "gateway zones need release 0.8.0");
    }
  }

  /** A server that lacks {@code metric} could not read the changed topology. */
  private void requireMetric(String metric, String requirement) {
    Topology topology = admin.fetchTopology();
    for (ServerId server : ServerId.listServers(topology)) {
      Address address = server.getMonitoringAddress(topology);
      if (admin.getMonitoring().readMetric(address, metric).orElse(0.0) == 0) {
        throw new IllegalStateException(
            requirement + " or later on every server: upgrade and start, or remove, " + server);
      }
    }
  }

  /** A removed gateway can no longer deliver the packets that it answered with "pending". */
  private void requireEmptySpool(Gateway gateway) {
    MonitoringClient monitoring = admin.getMonitoring();
    Address address = gateway.getMonitoringAddress();
    // A gateway serves its metrics before it has opened its spool, and is ready only afterwards.
    Optional<String> problem = monitoring.findReadinessProblem(address).join();
    double spoolBytes =
        (problem.isEmpty()
                ? monitoring.readMetric(address, "offpay_gateway_spool_size_bytes")
                : Optional.<Double>empty())
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "cannot check the spool of %s (%s): repeat this once it is ready, or pass --discard-spool if it is lost or stolen"
                            .formatted(
                                ServerId.ofGateway(gateway.id()), problem.orElse("no response"))));
    if (spoolBytes > 0) {
      throw new IllegalStateException(
          "%s still has %.0f bytes of undecided packets in its spool: repeat this later"
              .formatted(ServerId.ofGateway(gateway.id()), spoolBytes));
    }
  }

  private void writeServer(ServerId server, UnaryOperator<Topology> change) throws IOException {
    Topology changed = change.apply(admin.fetchTopology());
    ClusterLayout.checkDistinctAddresses(changed.nodes(), changed.gateways());
    ClusterProvisioner.writeServer(directory, changed, server);
  }

  /** An id is never reused, so that a removed server cannot be mistaken for its successor. */
  private ServerId findUnusedId(ServerId.Kind kind) {
    // The offline directory may be an outdated copy.
    Topology topology = admin.fetchTopology();
    return Stream.iterate(0, index -> index + 1)
        .map(index -> new ServerId(kind, index))
        .filter(server -> authority.listSerialNumbers(server.toString()).isEmpty())
        .filter(server -> !ServerId.listServers(topology).contains(server))
        .filter(server -> !topology.isHolderRevoked(server.toString()))
        .filter(server -> !isKeyRecipient(server))
        .findFirst()
        .orElseThrow();
  }

  /** The ring is the cluster's only record of an interrupted addition. */
  private boolean isKeyRecipient(ServerId server) {
    return new KeyOperations(admin)
        .fetchRing().recipients().stream()
            .anyMatch(recipient -> recipient.name().equals(server.toString()));
  }

  private static <T> List<T> append(List<T> items, T added) {
    return Stream.concat(items.stream(), Stream.of(added)).distinct().toList();
  }

  private static <T> List<T> remove(List<T> items, T removed) {
    return items.stream().filter(item -> !item.equals(removed)).toList();
  }
}
