package org.offpay.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.ClusterStatus;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.cluster.config.Topology;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.LocalServers;
import org.offpay.localcluster.network.PortAllocator;
import org.offpay.localcluster.process.MachineCapacity;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code offpay cluster}. */
@Command(name = "cluster", description = "Run all servers of a cluster on this machine.")
public final class ClusterCommand {
  private static final int DEFAULT_NODE_COUNT = 3;
  private static final int DEFAULT_GATEWAY_COUNT = 2;
  private static final Duration HEALTH_TIMEOUT = Duration.ofMinutes(10);

  @Spec private CommandSpec command;

  @Command(
      name = "up",
      description =
          "Create the cluster if needed, and start its stopped servers in the background.")
  void startCluster(
      @Mixin DirectoryOption directoryOption,
      @Option(
              names = "--nodes",
              paramLabel = "N",
              description = "Nodes of a new cluster (default: " + DEFAULT_NODE_COUNT + ").")
          @Nullable Integer nodeCount,
      @Option(
              names = "--gateways",
              paramLabel = "N",
              description = "Gateways of a new cluster (default: " + DEFAULT_GATEWAY_COUNT + ").")
          @Nullable Integer gatewayCount)
      throws IOException {
    ClusterDirectory directory = directoryOption.getDirectory();
    try (PortAllocator ports = new PortAllocator()) {
      if (!Files.exists(directory.configFile())) {
        LocalClusterOptions options =
            new LocalClusterOptions(
                requireNonNullElse(nodeCount, DEFAULT_NODE_COUNT),
                requireNonNullElse(gatewayCount, DEFAULT_GATEWAY_COUNT));
        ClusterProvisioner.createCluster(directory, options.createLayout(ports));
      }
      Topology topology = directory.readTopology();
      checkCount("--nodes", nodeCount, topology.nodes().size());
      checkCount("--gateways", gatewayCount, topology.gateways().size());
      attachServers(directory).startAll(ClusterAdmin::startLocalShards);
    }
    try (ClusterAdmin admin = ClusterAdmin.connect(directory)) {
      ClusterStatus status = admin.waitUntilHealthy(HEALTH_TIMEOUT);
      getOutput().println(StatusFormatter.formatStatus(status, status.listProblemsAndRisks()));
    }
    getOutput().println("Configuration: " + directory.configFile());
  }

  @Command(name = "down", description = "Stop the servers.")
  void stopCluster(
      @Mixin DirectoryOption directoryOption,
      @Option(names = "--delete", description = "Also delete DIR, with all keys and data.")
          boolean delete)
      throws IOException {
    ClusterDirectory directory = directoryOption.getDirectory();
    LocalServers servers = attachServers(directory);
    // The directory of a cluster on other hosts may hold the only copy of a bank's root key.
    if (servers.listServers().isEmpty()) {
      throw new IllegalArgumentException(
          "'offpay cluster up' never started the cluster in " + directory.getPath());
    }
    if (delete) {
      servers.deleteCluster();
      getOutput().println("Stopped the cluster and deleted its keys and data.");
    } else {
      servers.stopAll();
      getOutput().println("Stopped the cluster. Its data remains in " + directory.getPath());
    }
  }

  @Command(name = "restart", description = "Restart the servers one at a time, without downtime.")
  void restartCluster(@Mixin DirectoryOption directoryOption) throws IOException {
    ClusterDirectory directory = directoryOption.getDirectory();
    try (ClusterAdmin admin = ClusterAdmin.connect(directory)) {
      attachServers(directory)
          .restartAll(admin, server -> getOutput().println("Restarted " + server));
    }
  }

  private static LocalServers attachServers(ClusterDirectory directory) throws IOException {
    return new LocalServers(directory, MachineCapacity.detect(), /* warmedUp= */ true);
  }

  private static void checkCount(String option, @Nullable Integer requestedCount, int actualCount) {
    if (requestedCount != null && requestedCount != actualCount) {
      throw new IllegalArgumentException(
          "%s is %d, but the existing cluster has %d: change it with 'offpay topology'"
              .formatted(option, requestedCount, actualCount));
    }
  }

  private PrintWriter getOutput() {
    return command.commandLine().getOut();
  }
}
