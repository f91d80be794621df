package org.offpay.cli.cluster;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.BalancerUrls;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.cli.common.TextTable;
import org.offpay.cluster.config.Topology;
import org.offpay.ledgerclient.placement.ShardPlacement;
import picocli.CommandLine.Option;

/** The options that name the servers of a new cluster. */
final class LayoutOptions {
  @Option(
      names = "--nodes",
      paramLabel = "HOST[:PORT][@ZONE]",
      split = ",",
      arity = "1..*",
      hideParamSyntax = true,
      required = true,
      description =
          "The nodes, separated by commas. Each uses PORT (default: "
              + ClusterLayout.DEFAULT_NODE_PORT
              + ") and PORT+1 for monitoring. Replicas are spread over zones.")
  private List<String> nodeSpecs;

  @Option(
      names = "--gateways",
      paramLabel = "HOST[:PORT][@ZONE]",
      split = ",",
      arity = "1..*",
      hideParamSyntax = true,
      required = true,
      description =
          "The gateways, separated by commas. Each uses PORT (default: "
              + ClusterLayout.DEFAULT_GATEWAY_PORT
              + ") for phones, PORT+1 for the bank API and PORT+2 for monitoring.")
  private List<String> gatewaySpecs;

  @Option(
      names = "--bank-gateways",
      paramLabel = "HOST[:PORT][@ZONE]",
      split = ",",
      arity = "1..*",
      hideParamSyntax = true,
      description =
          "The gateways that serve the bank API, off the internet. One that is also in --gateways serves both APIs."
              + " Default: the last of --gateways serves only the bank API, unless all are on one host and serve both.")
  private List<String> bankGatewaySpecs = new ArrayList<>();

  @Option(
      names = "--public-url",
      paramLabel = "URL",
      description =
          "A load balancer for phones. Enrolment links and the gateways' certificates name it.")
  private @Nullable String publicUrl;

  @Option(
      names = "--bank-url",
      paramLabel = "URL",
      description = "A load balancer for the bank API. The bank gateways' certificates name it.")
  private @Nullable String bankUrl;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Replicas of each shard: 3 (default) or 5; at most one on each node.")
  private int replicaCount = ShardPlacement.DEFAULT_REPLICA_COUNT;

  int getNodeCount() {
    return nodeSpecs.size();
  }

  ClusterLayout createLayout(int shardCount) {
    return new ClusterLayout(
        nodeSpecs,
        gatewaySpecs,
        bankGatewaySpecs,
        shardCount,
        replicaCount,
        new BalancerUrls(
            publicUrl == null ? null : BalancerUrls.parseUrl(publicUrl),
            bankUrl == null ? null : BalancerUrls.parseUrl(bankUrl)));
  }

  /** Tells the operator where each server's directory goes and how to start it. */
  static String describeDeployment(ClusterDirectory directory, List<ServerId> servers) {
    Topology topology = directory.readTopology();
    TextTable table = new TextTable("COPY", "TO HOST", "ROLE", "AND RUN THERE");
    for (ServerId server : servers) {
      table.addRow(
          directory.getServerDirectory(server),
          server.getMonitoringAddress(topology).host(),
          server.toIdentity(topology).role(),
          "offpay " + server.kind().getCommandName() + " --directory " + server);
    }
    return table.toString();
  }
}
