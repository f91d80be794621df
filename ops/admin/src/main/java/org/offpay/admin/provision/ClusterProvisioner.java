package org.offpay.admin.provision;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.PendingFoundings;
import org.offpay.admin.ServerId;
import org.offpay.cluster.config.ClusterConfig;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.GatewayConfig;
import org.offpay.cluster.config.NodeConfig;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.Gateway;
import org.offpay.cluster.config.Topology.Node;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.Role;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.io.FileIo;

/**
 * Writes a cluster directory. Each server's subdirectory is self-contained and holds only that
 * server's secrets; every file is readable by its owner only.
 */
public final class ClusterProvisioner {
  /** The holder of the credentials that the {@code offpay} commands use. */
  public static final Identity OPERATOR = new Identity(Role.OPERATOR, FileNames.OPERATOR_DIRECTORY);

  /** Writes the offline keys and each server's first key ring. */
  public interface KeyRingWriter {
    KeyRing writeKeys(Path offlineDirectory, Map<String, Path> serverDirectories)
        throws IOException;
  }

  private ClusterProvisioner() {}

  /** Creates the cluster of a new bank in an absent or empty directory. */
  public static void createCluster(ClusterDirectory directory, ClusterLayout layout)
      throws IOException {
    createCluster(
        directory,
        layout,
        (offline, servers) -> KeyFiles.initializeBank(offline, servers, System.currentTimeMillis()),
        layout.shardCount());
    new PendingFoundings(directory).addAllShards();
  }

  /** Creates a cluster with a new TLS authority in an absent or empty directory. */
  public static void createCluster(
      ClusterDirectory directory, ClusterLayout layout, KeyRingWriter keys, int foundingShardCount)
      throws IOException {
    Topology topology = layout.createTopology(foundingShardCount);
    requireEmpty(directory.getPath());
    Map<String, Path> serverDirectories =
        ServerId.listServers(topology).stream()
            .collect(toMap(ServerId::toString, directory::getServerDirectory));
    KeyRing ring = keys.writeKeys(directory.getOfflineDirectory(), serverDirectories);
    KeyFiles.writeInitialRing(
        directory.getOperatorDirectory(),
        KeyRingDocument.TYPE.readInitialValue(directory.getServerDirectory(ServerId.ofGateway(0))));
    CertificateAuthority.create(directory.getPath()).issueCertificate(OPERATOR, List.of());
    ConfigCodec.write(
        directory.configFile(),
        new ClusterConfig(
            UUID.randomUUID().toString(),
            ring.publicKeys().getRootKey().toString(),
            layout.replicaCount(),
            topology));
    new MonitoringTokens(directory).rotateTokens();
    for (ServerId server : directory.listServers()) {
      writeServer(directory, topology, server);
    }
  }

  /** Writes the configuration, credentials and first topology of {@code server}. */
  public static void writeServer(ClusterDirectory directory, Topology topology, ServerId server)
      throws IOException {
    Path serverDirectory = directory.getServerDirectory(server);
    new MonitoringTokens(directory).copyAccess(serverDirectory);
    new CertificateAuthority(directory.getPath())
        .issueCertificate(server.toIdentity(topology), listHostNames(topology, server));

    if (server.isNode()) {
      Node node = topology.getNode(server.index());
      String clusterId = directory.readConfig().clusterId();
      ConfigCodec.write(
          serverDirectory.resolve(FileNames.NODE_CONFIG),
          new NodeConfig(
              clusterId, node.id(), node.address(), node.getMonitoringAddress(), Map.of()));
    } else {
      Gateway gateway = topology.getGateway(server.index());
      ConfigCodec.write(
          serverDirectory.resolve(FileNames.GATEWAY_CONFIG),
          new GatewayConfig(
              gateway.id(),
              gateway.publicAddress(),
              gateway.bankAddress(),
              gateway.getMonitoringAddress(),
              Map.of()));
    }
    ConfigCodec.write(
        FileNames.getInitialDocumentFile(serverDirectory, Topology.DOCUMENT_NAME), topology);
  }

  /** Returns the names in the certificate of {@code server}: its own and its load balancers'. */
  public static List<String> listHostNames(Topology topology, ServerId server) {
    List<String> hosts = new ArrayList<>(List.of(server.getMonitoringAddress(topology).host()));
    if (!server.isNode()) {
      hosts.addAll(BalancerUrls.listHosts(topology.getGateway(server.index())));
    }
    if (hosts.contains("127.0.0.1")) {
      hosts.add("localhost");
    }
    return hosts.stream().distinct().toList();
  }

  /** Throws unless {@code directory} is absent or empty. */
  public static void requireEmpty(Path directory) throws IOException {
    if (Files.exists(directory) && !FileIo.listContent(directory).isEmpty()) {
      throw new IllegalArgumentException(
          "directory " + directory + " is not empty, and offpay never overwrites keys or data");
    }
  }
}
