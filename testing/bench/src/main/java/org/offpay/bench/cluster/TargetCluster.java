package org.offpay.bench.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.ServerId;
import org.offpay.bench.Progress;
import org.offpay.bench.workload.Fault;
import org.offpay.bench.workload.Workload;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;

/**
 * The cluster that a benchmark runs on. Closing it deletes a cluster that {@link #start} created.
 *
 * @param localCluster its processes, if this JVM controls them
 * @param faultsFile lists the faults that are injected from outside; it is read after the load
 */
public record TargetCluster(
    ClusterDirectory directory,
    @Nullable LocalCluster localCluster,
    boolean isOwned,
    @Nullable Path faultsFile)
    implements Closeable {

  /** Starts a local cluster that supports the faults and the delays of {@code workload}. */
  public static TargetCluster start(LocalClusterOptions options, Workload workload)
      throws IOException {
    FaultInjector.checkTargetCounts(workload.faults(), options);
    Duration siteDelay = Duration.ofNanos(Math.round(workload.siteRoundTripMillis() * 1e6 / 2));
    if (!siteDelay.isZero() && options.siteCount() == 1) {
      throw new IllegalArgumentException(
          "site_round_trip_ms is %s, which needs --sites of at least 2"
              .formatted(workload.siteRoundTripMillis()));
    }
    if (!siteDelay.isZero()
        || Stream.of(Fault.Action.PARTITION, Fault.Action.ISOLATE, Fault.Action.DELAY)
            .anyMatch(workload::hasFault)) {
      options = options.withPartitionSupport();
    }
    if (workload.hasFault(Fault.Action.SLOW_DISK)) {
      options = options.withSlowDiskSupport();
    }
    LocalCluster cluster = LocalCluster.start(options);
    if (!siteDelay.isZero()) {
      cluster
          .getNetwork()
          .delayTraffic(
              link -> cluster.getSite(link.sender()) != cluster.getSite(link.receiver()),
              siteDelay);
    }
    return new TargetCluster(cluster.getDirectory(), cluster, true, null);
  }

  /** Uses a local cluster that the caller owns. */
  public static TargetCluster attach(LocalCluster cluster) {
    return new TargetCluster(cluster.getDirectory(), cluster, false, null);
  }

  /** Uses the running cluster that a {@code cluster.json} describes. */
  public static TargetCluster attach(Path configFile, @Nullable Path faultsFile) {
    return new TargetCluster(new ClusterDirectory(configFile), null, false, faultsFile);
  }

  /** Refuses a workload that needs control over servers that this JVM did not start. */
  public void checkWorkload(Workload workload) {
    if (!workload.faults().isEmpty() || workload.siteRoundTripMillis() > 0) {
      requireLocalCluster();
    }
  }

  /** Returns the processes that faults act on, or refuses the workload. */
  public LocalCluster requireLocalCluster() {
    if (localCluster == null) {
      throw new IllegalArgumentException(
          "faults and site_round_trip_ms need a cluster that the benchmark starts itself; omit --cluster, or inject faults from outside and list them in --faults");
    }
    return localCluster;
  }

  /** Reports a local server that has exited by itself, with the end of its log. */
  public void reportCrash(Progress progress) {
    try {
      if (localCluster != null) {
        localCluster.getServers().checkNoCrash();
      }
    } catch (IllegalStateException crash) {
      progress.reportStep("warning: " + crash.getMessage());
    }
  }

  /** Copies the log of every local server into {@code outputDirectory}, if possible. */
  public void saveLogs(Path outputDirectory, Progress progress) {
    try {
      Files.createDirectories(outputDirectory);
      for (ServerId server : directory.listServers()) {
        Files.copy(
            requireLocalCluster().getServers().getProcess(server).getLogFile(),
            outputDirectory.resolve(server + ".log"),
            StandardCopyOption.REPLACE_EXISTING);
      }
      progress.reportStep("saved the servers' logs in " + outputDirectory);
    } catch (IOException exception) {
      progress.reportStep("warning: cannot save the servers' logs: " + exception);
    }
  }

  @Override
  public void close() throws IOException {
    if (isOwned) {
      requireLocalCluster().close();
    }
  }
}
