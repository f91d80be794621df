package org.offpay.cli.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.offpay.bench.Benchmark;
import org.offpay.bench.GenerationsBenchmark;
import org.offpay.bench.Progress;
import org.offpay.bench.RateSearch;
import org.offpay.bench.cluster.TargetCluster;
import org.offpay.bench.group.GeneratorId;
import org.offpay.bench.history.HistoryWriter;
import org.offpay.bench.load.RunResult;
import org.offpay.bench.report.Report;
import org.offpay.bench.settlement.SettlementBenchmark;
import org.offpay.bench.workload.Workload;
import org.offpay.bench.workload.WorkloadParser;
import org.offpay.cli.common.ClusterOption;
import org.offpay.cli.common.PartitionNumber;
import org.offpay.localcluster.LocalClusterOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a workload in one of the modes of docs/internals/benchmark.md. */
@Command(
    name = "bench",
    description = "Run a workload, check every answer, and report throughput and latency.",
    subcommands = MergeCommand.class)
public final class BenchCommand implements Callable<Integer> {
  private enum Tier {
    FULL,
    SETTLEMENT
  }

  private interface ClusterRun {
    Report runOn(TargetCluster target) throws IOException, InterruptedException;
  }

  @Spec private CommandSpec spec;

  @Option(names = "--workload", paramLabel = "FILE", description = "The JSON workload (required).")
  private @Nullable Path workloadFile;

  @Mixin private ResultFiles resultFiles;

  @Option(names = "--nodes", paramLabel = "N", description = "Nodes to start (default: 3).")
  private int nodeCount = 3;

  @Option(names = "--gateways", paramLabel = "N", description = "Gateways to start (default: 2).")
  private int gatewayCount = 2;

  @Option(names = "--shards", paramLabel = "N", description = "Shards (default: as 'init').")
  private @Nullable Integer shardCount;

  @Option(
      names = "--sites",
      paramLabel = "N",
      description = "Zones to spread the servers over (default: 1).")
  private int siteCount = 1;

  @Option(names = "--cpus", paramLabel = "LIST", description = "Pin the servers, as in 0-11.")
  private @Nullable String cpuList;

  @Option(
      names = "--cluster",
      paramLabel = "CONFIG",
      description = "Use the running cluster of this cluster.json instead of starting one.")
  private @Nullable Path clusterPath;

  @Option(
      names = "--tier",
      paramLabel = "TIER",
      description = "full (default), or settlement: verified payments straight to the nodes.")
  private Tier tier = Tier.FULL;

  @Option(names = "--search", description = "Find the highest rate with p99 at most 250 ms.")
  private boolean isSearch;

  @Option(
      names = "--generations",
      paramLabel = "N",
      description = "Issue, spend, expire and retire N times, and report memory and disk.")
  private @Nullable Integer generationCount;

  @Option(
      names = "--partition",
      paramLabel = "I/N",
      converter = PartitionNumber.Converter.class,
      description = "Run as generator I, from 0, of N on one --cluster. See 'bench merge'.")
  private @Nullable PartitionNumber partition;

  @Option(
      names = "--run-id",
      paramLabel = "ID",
      description = "A name for one run, the same for all generators of --partition.")
  private @Nullable String runId;

  private final Progress progress = new Progress(line -> spec.commandLine().getErr().println(line));

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (workloadFile == null) {
      throw createUsageError("Missing required option: '--workload=FILE'");
    }
    checkOptions();
    resultFiles.prepareOutputs(List.of(workloadFile));
    return resultFiles.writeReport(runMode(WorkloadParser.readFile(workloadFile)));
  }

  private Report runMode(Workload workload) throws IOException, InterruptedException {
    if (tier == Tier.SETTLEMENT) {
      return runOnCluster(workload, new SettlementBenchmark(workload, progress)::run);
    }
    if (generationCount != null) {
      return runOnCluster(
          workload, new GenerationsBenchmark(workload, generationCount, progress)::run);
    }
    return isSearch
        ? RateSearch.findHighestRate(workload, this::runOnce, progress)
        : runOnce(workload);
  }

  private Report runOnce(Workload workload) throws IOException, InterruptedException {
    GeneratorId generator = parseGeneratorId();
    Benchmark benchmark = new Benchmark(workload, generator, progress);
    return runOnCluster(workload, target -> saveResult(benchmark.run(target), workload, generator));
  }

  private Report saveResult(RunResult result, Workload workload, GeneratorId generator)
      throws IOException {
    Report report = result.report().withWorkload(workload);
    if (resultFiles.getHistoryFile().isPresent()) {
      progress.reportStep("writing the history");
      result.writeHistory(resultFiles.getHistoryFile().get());
      report =
          report
              .withDetail("timed_start_us", HistoryWriter.LOAD_START_MICROS)
              .withDetail("expiry_margin_us", result.model().getExpiryMarginMicros())
              .withDetail(Report.UPLOAD_DEADLINES, result.listUploadDeadlines());
    }
    if (partition == null) {
      return report;
    }
    result.createPartialResult(generator, report).writeBeside(resultFiles.getReportFile());
    progress.reportStep(
        "the busiest payees and the snapshots remain unchecked until 'offpay bench merge'");
    return report.withDetail("generator", generator);
  }

  private Report runOnCluster(Workload workload, ClusterRun run)
      throws IOException, InterruptedException {
    if (clusterPath != null) {
      TargetCluster target =
          TargetCluster.attach(
              ClusterOption.resolveConfigFile(clusterPath),
              resultFiles.getFaultsFile().orElse(null));
      target.checkWorkload(workload);
      return run.runOn(target);
    }
    LocalClusterOptions options =
        new LocalClusterOptions(nodeCount, gatewayCount).withSiteCount(siteCount).withWarmUp();
    if (shardCount != null) {
      options = options.withShardCount(shardCount);
    }
    progress.reportStep("starting " + nodeCount + " nodes and " + gatewayCount + " gateways");
    try (TargetCluster target =
        TargetCluster.start(cpuList == null ? options : options.withCpus(cpuList), workload)) {
      Report report = null;
      try {
        report = run.runOn(target);
        return report;
      } finally {
        if (report == null || !report.hasPassed()) {
          target.saveLogs(Path.of(resultFiles.getReportFile() + ".logs"), progress);
        }
      }
    }
  }

  private GeneratorId parseGeneratorId() {
    if (partition == null && runId == null) {
      return GeneratorId.createSingle();
    }
    if (partition == null || runId == null || clusterPath == null) {
      throw createUsageError("--partition and --run-id need each other and --cluster");
    }
    return new GeneratorId(runId, partition.index(), partition.count());
  }

  private void checkOptions() {
    if (clusterPath != null) {
      refuseOptions("--cluster", "--nodes", "--gateways", "--shards", "--sites", "--cpus");
    } else if (resultFiles.getFaultsFile().isPresent()) {
      throw createUsageError("--faults needs --cluster; otherwise list the faults in the workload");
    }
    if (tier == Tier.SETTLEMENT) {
      refuseOptions(
          "--tier settlement",
          "--history",
          "--partition",
          "--run-id",
          "--search",
          "--generations",
          "--faults");
    }
    if (isSearch) {
      refuseOptions(
          "--search", "--faults", "--history", "--partition", "--run-id", "--generations");
    }
    if (generationCount != null) {
      refuseOptions("--generations", "--faults", "--history", "--partition", "--run-id");
      if (generationCount < 1) {
        throw createUsageError("--generations must be at least 1, but is " + generationCount);
      }
    }
  }

  private void refuseOptions(String givenOption, String... excludedOptions) {
    for (String excluded : excludedOptions) {
      if (spec.commandLine().getParseResult().hasMatchedOption(excluded)) {
        throw createUsageError(givenOption + " cannot be combined with " + excluded);
      }
    }
  }

  private ParameterException createUsageError(String message) {
    return new ParameterException(spec.commandLine(), message);
  }
}
