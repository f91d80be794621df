package org.offpay.cli.wallet;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.GatewayClients;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Zones;
import org.offpay.protocol.BankId;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name a bank's gateways, directly or through the cluster's directory. */
final class GatewayOptions {
  @Mixin private ClusterOption cluster;

  @Option(
      names = "--gateway",
      split = ",",
      paramLabel = "URL",
      hideParamSyntax = true,
      description = "A gateway, instead of --cluster; may be repeated.")
  private @Nullable List<URI> gateways;

  @Option(
      names = "--ca-certificate",
      paramLabel = "FILE",
      description =
          "The gateways' CA as PEM (default: the cluster's, or with --gateway the platform's).")
  private @Nullable Path authoritiesFile;

  GatewaySettings readSettings() throws IOException {
    if (gateways != null) {
      return new GatewaySettings(
          GatewaySettings.VERSION,
          gateways,
          authoritiesFile == null ? null : Files.readString(authoritiesFile));
    }
    ClusterDirectory directory = cluster.getDirectory();
    Path clusterAuthoritiesFile =
        directory.getOperatorDirectory().resolve(FileNames.TLS_AUTHORITIES);
    return new GatewaySettings(
        GatewaySettings.VERSION,
        Zones.interleaveGateways(
                directory.readTopology().gateways().stream()
                    .filter(Topology.Gateway::servesPublicApi)
                    .toList())
            .stream()
            .map(gateway -> URI.create("https://" + gateway.publicAddress()))
            .toList(),
        Files.readString(authoritiesFile == null ? clusterAuthoritiesFile : authoritiesFile));
  }

  /** Is empty if the gateways are named directly. */
  Optional<BankId> findClusterBankId() throws IOException {
    return gateways == null
        ? Optional.of(GatewayClients.load(cluster.getConfigFile()).bankId())
        : Optional.empty();
  }
}
