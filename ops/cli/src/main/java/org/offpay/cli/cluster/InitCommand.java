package org.offpay.cli.cluster;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.admin.provision.ClusterProvisioner;
import org.offpay.cli.common.OutputOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code offpay init}. */
@Command(
    name = "init",
    description = "Write the keys, certificates and configuration of a new cluster.")
public final class InitCommand implements Callable<Integer> {
  @Mixin private DirectoryOption directoryOption;
  @Mixin private LayoutOptions layout;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "Shards (default: four for each node). Wallets never change their shard, so plan for growth.")
  private @Nullable Integer shardCount;

  @Mixin private OutputOption output;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = directoryOption.getDirectory();
    ClusterProvisioner.createCluster(
        directory,
        layout.createLayout(
            Objects.requireNonNullElse(
                shardCount, ClusterLayout.selectShardCount(layout.getNodeCount()))));
    output.printResult(
        directory.readConfig(),
        LayoutOptions.describeDeployment(directory, directory.listServers())
            + "\nBack up "
            + directory.getOfflineDirectory()
            + " and keep it off the servers: it holds the root key and the TLS authority.");
    return ExitCode.OK;
  }
}
