package org.offpay.localcluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.offpay.admin.ClusterAdmin;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.MonitoringClient;
import org.offpay.admin.Polling;
import org.offpay.admin.ServerId;
import org.offpay.admin.provision.MonitoringTokens;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.monitoring.MonitoringServer;
import org.offpay.consensus.RaftHost;
import org.offpay.io.FileIo;
import org.offpay.ledgerclient.shard.ReplicaStatus;
import org.offpay.localcluster.process.MachineCapacity;
import org.offpay.localcluster.process.ServerProcess;

/** The processes of a cluster whose servers all run on this machine. Thread-safe. */
public final class LocalServers {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);

  private final ClusterDirectory directory;
  private final String clusterId;
  private final MachineCapacity capacity;
  private final boolean warmedUp;
  private final List<String> commonJavaOptions = new CopyOnWriteArrayList<>();
  private final Map<ServerId, ServerProcess> processes = new TreeMap<>();

  /** Attaches to every running server of {@code directory}, also one removed from the topology. */
  public LocalServers(ClusterDirectory directory, MachineCapacity capacity, boolean warmedUp)
      throws IOException {
    this.directory = directory;
    this.capacity = capacity;
    this.warmedUp = warmedUp;
    clusterId = directory.readConfig().clusterId();
    try (Stream<Path> entries = Files.list(directory.getPath())) {
      entries
          .filter(ServerProcess::hasEverStarted)
          .map(entry -> ServerId.parse(entry.getFileName().toString()))
          .forEach(this::getProcess);
    }
  }

  public synchronized ServerProcess getProcess(ServerId server) {
    return processes.computeIfAbsent(server, this::attachProcess);
  }

  /** Returns every server that has been started on this machine. */
  public synchronized List<ServerId> listServers() {
    return List.copyOf(processes.keySet());
  }

  /** Adds {@code option} to every later start of a server. */
  void addJavaOption(String option) {
    commonJavaOptions.add(option);
  }

  /** Starts {@code server} unless it is running, and does not wait for it. */
  public void startServer(ServerId server, List<String> extraJavaOptions) throws IOException {
    long sameKindCount =
        directory.listServers().stream().filter(other -> other.kind() == server.kind()).count();
    List<String> options =
        new ArrayList<>(capacity.getJavaOptions(server.kind(), (int) sameKindCount));
    if (!warmedUp) {
      options.add("-Doffpay.warmUp.maxSeconds=0");
    }
    options.add(System.getenv().getOrDefault("OFFPAY_" + server.kind() + "_JAVA_OPTS", ""));
    options.addAll(commonJavaOptions);
    options.addAll(extraJavaOptions);
    getProcess(server).start(options, capacity.pinnedCpus());
  }

  /**
   * Starts every server that is not running, and waits until all are ready. Like {@code offpay
   * status}, it permits only the first start of a new or restored shard.
   */
  public void startAll() throws IOException {
    startAll(ClusterAdmin::startWaitingShards);
  }

  /**
   * Runs {@code shardStarter} repeatedly while a server is not ready. Does not wait for archive
   * segments, which a restored cluster may get only after its start.
   */
  public void startAll(Consumer<ClusterAdmin> shardStarter) throws IOException {
    new MonitoringTokens(directory).createTokensIfAbsent();
    List<ServerId> servers = directory.listServers();
    for (ServerId server : servers) {
      startServer(server, List.of());
    }
    try (ClusterAdmin admin = ClusterAdmin.connect(directory)) {
      for (ServerId server : servers) {
        waitUntilReady(
            server,
            problem -> {
              shardStarter.accept(admin);
              return problem.contains("is incomplete") && lacksOnlySegments(admin, server.index());
            });
      }
    }
  }

  /** Restarts one server at a time, each only while the cluster is healthy. */
  public void restartAll(ClusterAdmin admin, Consumer<ServerId> restartListener)
      throws IOException {
    new MonitoringTokens(directory).createTokensIfAbsent();
    admin.waitUntilHealthy(READY_TIMEOUT);
    for (ServerId server : directory.listServers()) {
      getProcess(server).stop();
      startServer(server, List.of());
      waitUntilReady(server);
      admin.waitUntilHealthy(READY_TIMEOUT);
      restartListener.accept(server);
    }
  }

  /** Waits for the server's {@code /ready} endpoint. Fails at once if any server has crashed. */
  public void waitUntilReady(ServerId server) {
    waitUntilReady(server, problem -> false);
  }

  /** Like {@link #waitUntilReady}, but does not wait for the gateway to reach a shard. */
  public void waitUntilServing(ServerId gateway) {
    waitUntilReady(gateway, problem -> problem.endsWith(MonitoringServer.ISOLATION_PROBLEM));
  }

  private static boolean lacksOnlySegments(ClusterAdmin admin, int nodeId) {
    List<ReplicaStatus> replicas =
        admin.readNodeStatuses(List.of(nodeId)).stream()
            .flatMap(node -> node.replicas().stream())
            .toList();
    return replicas.stream().allMatch(ReplicaStatus::caughtUp)
        && replicas.stream().anyMatch(replica -> replica.missingBytes() > 0);
  }

  /** {@code isIgnored} runs after each poll that finds the server not ready. */
  private void waitUntilReady(ServerId server, Predicate<String> isIgnored) {
    Address address = server.getMonitoringAddress(directory.readTopology());
    MonitoringClient monitoring = new MonitoringClient(directory);
    Polling.waitForValue(
        READY_TIMEOUT,
        () -> monitoring.findReadinessProblem(address).join(),
        problem -> {
          checkNoCrash();
          return problem.filter(isIgnored.negate()).map(text -> server + " is not ready: " + text);
        });
  }

  /** Throws if a server has exited by itself, with the end of its log. */
  public void checkNoCrash() {
    listProcesses().forEach(ServerProcess::checkNotCrashed);
  }

  /** Stops the gateways first, so that the nodes can still decide their uploads. */
  public void stopAll() throws IOException {
    for (ServerId.Kind kind : List.of(ServerId.Kind.GATEWAY, ServerId.Kind.NODE)) {
      ServerProcess.stopAll(
          listServers().stream()
              .filter(server -> server.kind() == kind)
              .map(this::getProcess)
              .toList());
    }
  }

  /** Kills every server, and deletes the cluster's keys and data. */
  public void deleteCluster() throws IOException {
    for (ServerProcess process : listProcesses()) {
      process.kill();
    }
    RaftHost.deleteRecoveryRecords(clusterId);
    Path path = directory.getPath();
    for (Path child : FileIo.listContent(path)) {
      FileUtils.forceDelete(child.toFile());
    }
    // The root of a volume cannot be deleted, and a link is the user's.
    if (!Files.isSymbolicLink(path)) {
      path.toFile().delete();
    }
  }

  private synchronized List<ServerProcess> listProcesses() {
    return List.copyOf(processes.values());
  }

  private ServerProcess attachProcess(ServerId server) {
    try {
      return new ServerProcess(server, directory.getServerDirectory(server).toRealPath());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
