package org.offpay.systemtests.compatibility;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.admin.backup.restore.BackupRestorer;
import org.offpay.admin.backup.restore.RestoreOptions;
import org.offpay.admin.provision.CertificateAuthority;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.admin.provision.IssuedCertificate;
import org.offpay.api.ApiJson;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.ClusterConfig;
import org.offpay.cluster.config.Topology;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.node.NodeServer;
import org.offpay.protocol.WalletId;
import org.offpay.systemtests.support.CommandResult;

/** The extracted files that one release wrote. */
record Fixture(Path root) {
  static final Path ARCHIVE_DIRECTORY = Path.of("src/test/fixtures");
  static final LocalClusterOptions CLUSTER_OPTIONS =
      new LocalClusterOptions(2, 1).withMaxCpuCount(2);

  /**
   * What the release answered, and the payments that it left undecided.
   *
   * @param spooled in the gateway's spool
   * @param carried in the wallets "buyer" and "seller", and in the relay store of "carrier"
   */
  record Expectations(
      RecordedAnswers atBackup,
      RecordedAnswers atShutdown,
      Credit spooled,
      Credit carried,
      List<ShardExchange> shardExchanges) {}

  /** The only payment to a wallet. */
  record Credit(WalletId payee, long amount) {}

  static Fixture extractArchive(Path archive, Path root) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive)) {
      PathUtils.copyDirectory(zip.getPath("/"), root);
    }
    return new Fixture(root);
  }

  void writeArchive(Path archive) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
      PathUtils.copyDirectory(root, zip.getPath("/"));
    }
  }

  ClusterDirectory getCluster() {
    return ClusterDirectory.of(root.resolve("cluster"));
  }

  Path getBackupDirectory() {
    return root.resolve("backup");
  }

  Path getWalletDirectory(String name) {
    return root.resolve("wallets").resolve(name);
  }

  Path getExpectationsFile() {
    return root.resolve("expectations.json");
  }

  Expectations readExpectations() throws IOException {
    return ApiJson.readResponse(Files.readAllBytes(getExpectationsFile()), Expectations.class);
  }

  LocalCluster restoreBackup(Path offlineDirectory) throws IOException {
    BackupRestorer restorer =
        new BackupRestorer(
            new BackupDirectory(getBackupDirectory()),
            offlineDirectory,
            RestoreOptions.DEFAULT,
            NodeServer::restoreReplica);
    return LocalCluster.start(CLUSTER_OPTIONS, restorer::restoreCluster);
  }

  /** Runs {@code offpay wallet} on the wallet {@code name}, and returns its standard output. */
  String runWalletCommand(String name, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("wallet"));
    command.addAll(List.of(arguments));
    command.add("--directory=" + getWalletDirectory(name));
    return CommandResult.runOffpay(command.toArray(String[]::new)).requireSuccess().strip();
  }

  /**
   * Starts a copy of the cluster with free ports, a new id and certificates that have not expired.
   */
  LocalCluster startCluster() throws IOException {
    return LocalCluster.start(
        CLUSTER_OPTIONS,
        (directory, layout) -> {
          rewriteConfiguration(layout);
          CertificateAuthority authority = new CertificateAuthority(getCluster().getPath());
          for (IssuedCertificate certificate : authority.listCertificates()) {
            authority.issueCertificate(certificate.identity(), certificate.hostNames());
          }
          PathUtils.copyDirectory(getCluster().getPath(), directory.getPath());
        });
  }

  /** Edits the files as text, so that they keep the format of their release. */
  private void rewriteConfiguration(ClusterLayout layout) throws IOException {
    ClusterConfig config = getCluster().readConfig();
    Map<String, String> replacements = mapPorts(config.topology(), layout);
    // Concurrent runs must not share recovery records.
    replacements.put(config.clusterId(), UUID.randomUUID().toString());
    Pattern value =
        Pattern.compile("(?<=[:\" ])(" + String.join("|", replacements.keySet()) + ")\\b");
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file :
          paths
              .filter(
                  path -> path.toString().endsWith(".json") && !path.equals(getExpectationsFile()))
              .toList()) {
        Files.writeString(
            file,
            value
                .matcher(Files.readString(file))
                .replaceAll(match -> replacements.get(match.group())));
      }
    }
  }

  private static Map<String, String> mapPorts(Topology topology, ClusterLayout layout) {
    Map<String, String> ports = new HashMap<>();
    for (Topology.Node node : topology.nodes()) {
      addPorts(
          ports, node.address(), layout.nodeSpecs().get(node.id()), ClusterLayout.NODE_PORT_COUNT);
    }
    for (Topology.Gateway gateway : topology.gateways()) {
      addPorts(
          ports,
          gateway.publicAddress(),
          layout.gatewaySpecs().get(gateway.id()),
          ClusterLayout.GATEWAY_PORT_COUNT);
    }
    return ports;
  }

  private static void addPorts(
      Map<String, String> ports, Address oldAddress, String newAddress, int portCount) {
    for (int offset = 0; offset < portCount; offset++) {
      ports.put(
          String.valueOf(oldAddress.port() + offset),
          String.valueOf(Address.parse(newAddress).port() + offset));
    }
  }
}
