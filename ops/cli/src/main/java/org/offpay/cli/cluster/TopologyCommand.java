package org.offpay.cli.cluster;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.ServerId;
import org.offpay.admin.ShardMover;
import org.offpay.admin.TopologyEditor;
import org.offpay.admin.provision.BalancerUrls;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cluster.config.GatewayRole;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code offpay topology}. */
@Command(name = "topology", description = "Add and remove servers and shards of a running cluster.")
public final class TopologyCommand {
  @Spec private CommandSpec command;

  @Command(name = "add-node", description = "Write the directory of a new node and admit it.")
  void addNode(
      @Mixin ClusterOption cluster, @Parameters(paramLabel = "HOST[:PORT][@ZONE]") String spec)
      throws IOException {
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      printDeployment(admin, new TopologyEditor(admin).addNode(spec));
      printLine("Then run 'offpay topology rebalance', or remove the node that it replaces.");
    }
  }

  @Command(name = "add-gateway", description = "Write the directory of a new gateway and admit it.")
  void addGateway(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "HOST[:PORT][@ZONE]") String spec,
      @Option(
              names = "--role",
              paramLabel = "ROLE",
              description =
                  "public, bank or both (default: public, or both while every gateway has both).")
          @Nullable GatewayRole role)
      throws IOException {
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      printDeployment(admin, new TopologyEditor(admin).addGateway(spec, role));
    }
  }

  @Command(name = "set-role", description = "Change which APIs gateways serve, and their rights.")
  void setRole(
      @Mixin ClusterOption cluster,
      @Parameters(index = "0", paramLabel = "ROLE", description = "public, bank or both")
          GatewayRole role,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "GATEWAY", description = "gateway-N")
          List<String> names)
      throws IOException {
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      new TopologyEditor(admin).setGatewayRole(names.stream().map(ServerId::parse).toList(), role);
      printLine(
          "For each in turn, stop the gateway, copy its tls-identity.pem to its host and start it.");
      printLine(
          "Then run 'offpay tls revoke-superseded': until then, the old certificates keep their rights.");
      printLine(admin.getDirectory().describeOfflineChange());
    }
  }

  @Command(name = "set-url", description = "Name the load balancer in front of gateways.")
  void setUrl(
      @Mixin ClusterOption cluster,
      @Parameters(index = "0", paramLabel = "API", description = "public or bank") GatewayRole api,
      @Parameters(
              index = "1",
              paramLabel = "URL",
              description = "https://HOST[:PORT][/PATH], or none")
          String urlText,
      @Parameters(
              index = "2..*",
              arity = "0..*",
              paramLabel = "GATEWAY",
              description = "gateway-N (default: all)")
          @Nullable List<String> names)
      throws IOException {
    URI url = urlText.equalsIgnoreCase("none") ? null : BalancerUrls.parseUrl(urlText);
    List<ServerId> servers =
        names == null ? List.of() : names.stream().map(ServerId::parse).toList();
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      List<ServerId> renewed = new TopologyEditor(admin).setBalancerUrl(api, url, servers);
      printLine("Changed the URL.");
      if (!renewed.isEmpty()) {
        printLine(
            "Copy the new tls-identity.pem of " + renewed + " to their hosts. They reload it.");
        printLine(admin.getDirectory().describeOfflineChange());
      }
    }
  }

  @Command(name = "set-zone", description = "Change the zone of nodes or gateways.")
  void setZone(
      @Mixin ClusterOption cluster,
      @Parameters(index = "0", paramLabel = "ZONE") String zone,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "SERVER",
              description = "node-N or gateway-N")
          List<String> names)
      throws IOException {
    List<ServerId> servers = names.stream().map(ServerId::parse).toList();
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      new TopologyEditor(admin).setZone(servers, zone);
      printLine("Changed the zone of " + servers + ".");
      if (servers.stream().anyMatch(ServerId::isNode)) {
        printLine("Run 'offpay topology rebalance' once all zones are right.");
      }
    }
  }

  @Command(
      name = "remove",
      description = "Remove a server and revoke its certificates. A node's replicas move first.")
  void removeServer(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "SERVER", description = "node-N or gateway-N") String name,
      @Option(
              names = "--discard-spool",
              description =
                  "Remove a lost or stolen gateway, although payments in its spool may never settle.")
          boolean discardsSpool)
      throws IOException {
    ServerId server = ServerId.parse(name);
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      new TopologyEditor(admin).removeServer(server, createMover(admin), discardsSpool);
      printLine("Removed " + server + ". Stop its process and delete its directory.");
    }
  }

  @Command(
      name = "rebalance",
      description = "Spread replicas and leaders over all nodes and zones.")
  void rebalanceShards(@Mixin ClusterOption cluster) throws IOException {
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      createMover(admin).rebalanceShards();
      printLine("The shards are balanced.");
    }
  }

  @Command(
      name = "add-shards",
      description = "Add shards for new wallets. Shards cannot be removed. Needs 'offline'.")
  void addShards(
      @Mixin ClusterOption cluster,
      @Option(
              names = "--total",
              paramLabel = "N",
              required = true,
              description = "The shard count afterwards.")
          int shardCount)
      throws IOException {
    try (ClusterAdmin admin = cluster.connectAdmin()) {
      createMover(admin).addShards(shardCount);
      printLine("The cluster has " + shardCount + " active shards.");
      printLine(admin.getDirectory().describeOfflineChange());
    }
  }

  private ShardMover createMover(ClusterAdmin admin) {
    return new ShardMover(admin, this::printLine);
  }

  private void printDeployment(ClusterAdmin admin, ServerId server) {
    printLine(admin.getDirectory().describeOfflineChange());
    printLine(LayoutOptions.describeDeployment(admin.getDirectory(), List.of(server)));
  }

  private void printLine(String line) {
    command.commandLine().getOut().println(line);
  }
}
