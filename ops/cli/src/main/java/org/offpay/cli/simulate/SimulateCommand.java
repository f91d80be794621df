package org.offpay.cli.simulate;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.GatewayClients;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cli.common.PartitionNumber;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.simulator.Pace;
import org.offpay.simulator.ProgressLog;
import org.offpay.simulator.Simulation;
import org.offpay.simulator.partition.CrowdPartition;
import org.offpay.simulator.result.SimulationResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code offpay simulate}. */
@Command(
    name = "simulate",
    description = "Run a crowd of simulated phones against a real cluster, and audit the result.",
    subcommands = MergeResultsCommand.class)
public final class SimulateCommand implements Callable<Integer> {
  private static final int NODE_COUNT = 3;
  private static final int GATEWAY_COUNT = 2;

  @Spec private CommandSpec command;
  @Mixin private ScenarioOptions scenario;

  @Option(
      names = "--speed",
      paramLabel = "FACTOR",
      description = "Simulated seconds per real second (default: unlimited).")
  private double speed = Double.POSITIVE_INFINITY;

  @Option(
      names = "--upload-rate",
      paramLabel = "RATE",
      description =
          "Uploads per second of all partitions once coverage returns (default: unlimited).")
  private double uploadsPerSecond = Double.POSITIVE_INFINITY;

  @Option(
      names = "--cluster",
      paramLabel = "CONFIG",
      description =
          "The cluster.json of a test cluster, or its directory (default: a temporary cluster).")
  private @Nullable Path clusterPath;

  @Option(
      names = "--partition",
      paramLabel = "I/N",
      converter = PartitionNumber.Converter.class,
      description = "Run part I, from 0, of N. Requires --cluster, --peers and --run-id.")
  private @Nullable PartitionNumber partitionNumber;

  @Option(
      names = "--peers",
      paramLabel = "FILE",
      description = "The host:port of each partition, one on each line.")
  private @Nullable Path peerFile;

  @Option(
      names = "--run-id",
      paramLabel = "ID",
      description = "A name that no earlier run on the cluster had (default: random).")
  private @Nullable String runId;

  @Mixin private ReportOptions report;

  @Override
  public Integer call() throws IOException {
    ProgressLog progress = new ProgressLog(command.commandLine().getErr()::println);
    CrowdPartition partition = createPartition();
    Simulation simulation =
        new Simulation(
            scenario.createScenario(),
            partition,
            runId == null ? Long.toHexString(new SecureRandom().nextLong()) : runId,
            new Pace(speed, uploadsPerSecond),
            progress);
    report.createOutputDirectory();
    SimulationResult result = runSimulation(simulation, progress);
    if (partitionNumber == null) {
      return report.publishRun(result);
    }
    report.publishPartition(result, partition.index());
    return 0;
  }

  private CrowdPartition createPartition() throws IOException {
    if (partitionNumber == null && peerFile == null) {
      return CrowdPartition.WHOLE_RUN;
    }
    if (partitionNumber == null || peerFile == null || clusterPath == null || runId == null) {
      throw new IllegalArgumentException(
          "a partitioned run requires all of --partition, --peers, --cluster and --run-id");
    }
    return CrowdPartition.load(partitionNumber.index(), partitionNumber.count(), peerFile);
  }

  private SimulationResult runSimulation(Simulation simulation, ProgressLog progress)
      throws IOException {
    if (clusterPath != null) {
      return simulation.runPartition(
          GatewayClients.load(ClusterOption.resolveConfigFile(clusterPath)));
    }
    progress.reportPhase("starting " + NODE_COUNT + " nodes and " + GATEWAY_COUNT + " gateways");
    try (LocalCluster cluster =
        LocalCluster.start(new LocalClusterOptions(NODE_COUNT, GATEWAY_COUNT))) {
      return simulation.runPartition(GatewayClients.load(cluster.getDirectory().configFile()));
    }
  }
}
