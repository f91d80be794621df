package org.offpay.bench.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.DoubleAccumulator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.offpay.admin.ServerId;
import org.offpay.bench.BackgroundTasks;
import org.offpay.bench.Progress;
import org.offpay.bench.check.RunConditions.Downtime;
import org.offpay.bench.check.ServerLayout;
import org.offpay.bench.check.ServerLayout.ServerFault;
import org.offpay.bench.history.HistoryClock;
import org.offpay.bench.history.HistoryWriter;
import org.offpay.bench.http.GatewayActivity;
import org.offpay.bench.report.Report.FaultFigures;
import org.offpay.bench.report.Report.FaultPeriod;
import org.offpay.bench.workload.Fault;
import org.offpay.cluster.config.Topology;
import org.offpay.ledgerclient.shard.NodeStatus;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;

/** Applies a workload's faults to a local cluster, undoes them, and times the recovery. */
public final class FaultInjector {
  private static final Duration NETWORK_DELAY = Duration.ofMillis(200);
  private static final Duration SYNC_DELAY = Duration.ofMillis(600);
  private static final Duration STUTTER_PAUSE = Duration.ofMillis(300);
  private static final Duration STUTTER_PERIOD = Duration.ofMillis(400);

  private interface Undo {
    void undoFault() throws IOException;
  }

  private final TargetCluster target;
  private final Topology topology;
  private final GatewayActivity activity;
  private final List<FaultFigures> finishedFaults = new CopyOnWriteArrayList<>();
  private final List<ServerFault> serverFaults = new CopyOnWriteArrayList<>();
  private final Progress progress;
  private final FaultedServers faulted = new FaultedServers();

  public FaultInjector(
      TargetCluster target, Topology topology, GatewayActivity activity, Progress progress) {
    this.target = target;
    this.topology = topology;
    this.activity = activity;
    this.progress = progress;
  }

  /** Refuses faults that need more servers or sites at once than the cluster has. */
  public static void checkTargetCounts(List<Fault> faults, LocalClusterOptions options) {
    for (Fault fault : faults) {
      int requiredCount =
          faults.stream()
              .filter(other -> other.target() == fault.target())
              .filter(other -> other.isActiveAt(fault.atSeconds()))
              .mapToInt(Fault::count)
              .sum();
      int availableCount =
          switch (fault.target()) {
            case NODE -> options.nodeCount();
            case GATEWAY -> options.gatewayCount();
            case SITE -> options.siteCount();
          };
      if (requiredCount > availableCount) {
        throw new IllegalArgumentException(
            "faults need %d %ss at at_s %s, but the cluster has %d"
                .formatted(
                    requiredCount,
                    fault.target().name().toLowerCase(Locale.ROOT),
                    fault.atSeconds(),
                    availableCount));
      }
    }
  }

  /** Copies the disk of every server that one of {@code faults} may roll back. */
  public static void saveDiskCopies(LocalCluster cluster, List<Fault> faults) throws IOException {
    for (ServerId server : cluster.getDirectory().listServers()) {
      Fault.Target otherKind = server.isNode() ? Fault.Target.GATEWAY : Fault.Target.NODE;
      if (faults.stream()
          .anyMatch(
              fault -> fault.action() == Fault.Action.ROLLBACK && fault.target() != otherKind)) {
        cluster.saveDiskCopy(server);
        cluster.waitUntilCaughtUp(server);
      }
    }
  }

  /**
   * Blocks from before the fault until its servers have caught up.
   *
   * @param preferredShard the shard whose leader is the first choice among nodes
   */
  public void runFault(Fault fault, long loadStartMicros, int preferredShard)
      throws InterruptedException {
    long fileOffsetMicros = HistoryWriter.LOAD_START_MICROS - loadStartMicros;
    long endMicros = loadStartMicros + HistoryClock.toMicros(fault.getEndSeconds());
    HistoryClock.sleepUntil(loadStartMicros + HistoryClock.toMicros(fault.atSeconds()));
    activity.expectOutageUntil(endMicros);
    List<List<ServerId>> candidates =
        switch (fault.target()) {
          case NODE -> rankNodes(preferredShard).stream().map(List::of).toList();
          case GATEWAY -> rankGateways().stream().map(List::of).toList();
          case SITE -> rankSites();
        };
    List<ServerId> servers = faulted.acquireServers(candidates, fault.count());
    progress.reportStep("fault " + fault.action() + " on " + servers);
    List<FaultPeriod> periods = new CopyOnWriteArrayList<>();
    DoubleAccumulator recoverySeconds = new DoubleAccumulator(Math::max, 0);
    try (BackgroundTasks tasks = new BackgroundTasks("fault")) {
      for (ServerId server : servers) {
        tasks.startTask(
            () -> {
              FaultPeriod period = applyAndUndo(fault, server, fileOffsetMicros);
              periods.add(period);
              waitForRecovery(server);
              faulted.markRecovered(server);
              serverFaults.add(
                  new ServerFault(
                      server,
                      fault.action(),
                      period.startUs() - fileOffsetMicros,
                      period.endUs() - fileOffsetMicros,
                      HistoryClock.getMicros()));
              recoverySeconds.accumulate(
                  HistoryClock.toSeconds(
                      HistoryClock.getMicros() + fileOffsetMicros - period.endUs()));
            });
      }
      tasks.waitForAll();
    }
    progress.reportStep(servers + " caught up after " + recoverySeconds + " s");
    finishedFaults.add(
        new FaultFigures(
            fault.atSeconds(), fault.action(), fault.target(), periods, recoverySeconds.get()));
  }

  /** Ends the fault's exemptions, which must not cover a gateway that serves but is isolated. */
  private void waitForRecovery(ServerId server) {
    LocalCluster cluster = target.requireLocalCluster();
    if (server.isNode()) {
      cluster.waitUntilCaughtUp(server);
    } else {
      cluster.getServers().waitUntilServing(server);
    }
  }

  public List<FaultFigures> listFaults() {
    return finishedFaults.stream()
        .sorted(Comparator.comparingDouble(FaultFigures::atSeconds))
        .toList();
  }

  public List<Downtime> listDowntimes() {
    return ServerLayout.of(topology).listDowntimes(serverFaults);
  }

  private FaultPeriod applyAndUndo(Fault fault, ServerId server, long fileOffsetMicros)
      throws IOException, InterruptedException {
    long startMicros = HistoryClock.getMicros();
    Undo undo = applyFault(fault.action(), server);
    HistoryClock.sleepUntil(startMicros + HistoryClock.toMicros(fault.durationSeconds()));
    long undoMicros = HistoryClock.getMicros();
    undo.undoFault();
    faulted.markRecovering(server);
    return new FaultPeriod(
        server.toString(), startMicros + fileOffsetMicros, undoMicros + fileOffsetMicros);
  }

  private Undo applyFault(Fault.Action action, ServerId server) throws IOException {
    LocalCluster cluster = target.requireLocalCluster();
    switch (action) {
      case KILL -> cluster.killServer(server);
      case WIPE -> cluster.wipeDisk(server);
      case ROLLBACK -> cluster.rollBackDisk(server);
      case PAUSE -> {
        cluster.pauseServer(server);
        return () -> cluster.resumeServer(server);
      }
      case POWER_LOSS -> {
        // A killed process would refuse connections at once. A stopped one is silent.
        cluster.pauseServer(server);
        return () -> {
          if (server.isNode()) {
            cluster.powerOffNode(server);
          } else {
            cluster.killServer(server);
          }
          cluster.startServer(server);
        };
      }
      case PARTITION -> {
        return cluster.getNetwork().isolateServer(server)::heal;
      }
      case ISOLATE -> {
        return cluster.getNetwork().isolateFromOtherKind(server)::heal;
      }
      case DELAY -> {
        return cluster.getNetwork().delayTraffic(server, NETWORK_DELAY)::heal;
      }
      case SLOW_DISK -> {
        cluster.setSyncDelay(server, SYNC_DELAY);
        return () -> cluster.setSyncDelay(server, Duration.ZERO);
      }
      case STUTTER -> {
        return cluster.startStutter(server, STUTTER_PAUSE, STUTTER_PERIOD)::close;
      }
    }
    return () -> cluster.startServer(server);
  }

  /** Returns the leader of {@code preferredShard}, then the other leaders, then the rest. */
  private List<ServerId> rankNodes(int preferredShard) {
    List<Integer> nodeIds = topology.nodes().stream().map(Topology.Node::id).toList();
    List<NodeStatus> statuses =
        target
            .requireLocalCluster()
            .getAdmin()
            .readNodeStatuses(
                nodeIds.stream().filter(id -> faulted.isHealthy(ServerId.ofNode(id))).toList());
    Stream<Integer> leaderIds =
        Stream.concat(Stream.of(preferredShard), topology.shards().stream().map(Topology.Shard::id))
            .flatMap(shard -> statuses.stream().filter(status -> status.leadsShard(shard)))
            .map(NodeStatus::nodeId);
    return Stream.concat(leaderIds, nodeIds.stream()).distinct().map(ServerId::ofNode).toList();
  }

  /** Returns the servers of each site, starting with that of shard 0's leader. */
  private List<List<ServerId>> rankSites() {
    LocalCluster cluster = target.requireLocalCluster();
    Map<Integer, List<ServerId>> serversBySite =
        cluster.getDirectory().listServers().stream()
            .collect(Collectors.groupingBy(cluster::getSite));
    return rankNodes(0).stream().map(cluster::getSite).distinct().map(serversBySite::get).toList();
  }

  /** Returns the gateways, the busiest first. */
  private List<ServerId> rankGateways() {
    long[] counts =
        IntStream.range(0, topology.gateways().size())
            .mapToLong(activity::getCompletedCount)
            .toArray();
    return IntStream.range(0, counts.length)
        .boxed()
        .sorted(Comparator.comparingLong(gateway -> -counts[gateway]))
        .map(gateway -> ServerId.ofGateway(topology.gateways().get(gateway).id()))
        .toList();
  }
}
