package org.offpay.admin;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.ClusterStatus.ServerStatus;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.Gateway;
import org.offpay.cluster.config.Topology.Node;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.document.DocumentWatcher.Versioned;
import org.offpay.ledgerclient.placement.ShardStatus;
import org.offpay.ledgerclient.shard.NodeStatus;
import org.offpay.transport.Futures;

/** An operator's connection to the nodes: reads the cluster's state and waits for it. */
public final class ClusterAdmin implements AutoCloseable {
  /** Not resolved, because a host's own public name may resolve to loopback on that host alone. */
  private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|::1|127(\\.\\d+){3}");

  private final ClusterDirectory directory;
  private final LedgerClient ledger;
  private final MonitoringClient monitoring;

  private ClusterAdmin(ClusterDirectory directory) {
    this.directory = directory;
    monitoring = new MonitoringClient(directory);
    directory.renameForeignCaches();
    ledger = LedgerClient.connectAsOperator(directory.configFile());
  }

  /** Also founds the shards of a new cluster whose nodes are running. */
  public static ClusterAdmin connect(ClusterDirectory directory) {
    ClusterAdmin admin = new ClusterAdmin(directory);
    try {
      if (!new PendingFoundings(directory).isEmpty()) {
        admin.startWaitingShards();
      }
      return admin;
    } catch (RuntimeException e) {
      admin.close();
      throw e;
    }
  }

  public ClusterDirectory getDirectory() {
    return directory;
  }

  public LedgerClient getLedger() {
    return ledger;
  }

  public MonitoringClient getMonitoring() {
    return monitoring;
  }

  /** Reads the current topology from shard 0. */
  public Topology fetchTopology() {
    return ledger.getTopologyWatcher().refresh().join().value();
  }

  /** Reads the earliest time of any active shard, which no step of this machine's clock affects. */
  public long readTimeMillis() {
    return IntStream.range(0, ledger.getTopology().getActiveShardCount())
        .mapToObj(shard -> ledger.callShard(shard, new ReadShard()))
        .toList()
        .stream()
        .mapToLong(state -> state.join().timeMillis())
        .min()
        .orElseThrow();
  }

  /** Commits an idempotent change to the topology, and saves the result in {@code cluster.json}. */
  void updateTopology(UnaryOperator<Topology> change) throws IOException {
    directory.writeTopology(ledger.getTopologyWatcher().update(change).join().value());
  }

  /** Asks every server. Uses the last known topology while shard 0 has no leader. */
  public ClusterStatus readStatus() {
    if (readShardStatus(0).leaderId() != null) {
      ledger.getTopologyWatcher().refresh().exceptionally(leaderLost -> null).join();
    }
    Versioned<Topology> current = ledger.getTopologyWatcher().getCurrent();
    CompletableFuture<List<ServerStatus>> servers = probeServers(current.value());
    List<ShardStatus> shards = startWaitingShards();
    return new ClusterStatus(
        current.version(),
        servers.join(),
        shards,
        ClusterStatus.describeZoneRisks(current.value()),
        ClusterStatus.describeLiveZoneRisks(current.value(), shards));
  }

  /**
   * Starts the shards of a new or restored cluster for the first time.
   *
   * @return what the nodes reported before
   */
  public List<ShardStatus> startWaitingShards() {
    List<NodeStatus> nodes = readNodeStatuses();
    List<ShardStatus> shards =
        ledger.getTopology().shards().stream()
            .map(shard -> ShardStatus.fromReports(shard, nodes))
            .toList();
    try {
      new ShardStarter(this).startShards(shards);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return shards;
  }

  /**
   * Also resumes the rebooted shards of one member, if every node has a loopback address. Such a
   * cluster cannot have grown onto another host, which would hold a later history.
   */
  public void startLocalShards() {
    List<ShardStatus> shards = startWaitingShards();
    if (ledger.getTopology().nodes().stream()
        .allMatch(node -> LOOPBACK_HOST.matcher(node.address().host()).matches())) {
      shards.forEach(new ShardStarter(this)::confirmSoleMember);
    }
  }

  /** Asks the nodes on which the topology places the shard. */
  public ShardStatus readShardStatus(int shardId) {
    Shard shard = ledger.getTopology().getShard(shardId);
    return ShardStatus.fromReports(shard, readNodeStatuses(shard.replicas()));
  }

  /** Returns the reports of the reachable nodes. */
  public List<NodeStatus> readNodeStatuses() {
    return readNodeStatuses(ledger.getTopology().nodes().stream().map(Node::id).toList());
  }

  public List<NodeStatus> readNodeStatuses(List<Integer> nodeIds) {
    return Futures.collectSuccesses(
            nodeIds.stream().map(ledger.getShardClient()::getNodeStatus).toList())
        .join();
  }

  public ClusterStatus waitUntilHealthy(Duration timeout) {
    return Polling.waitForValue(
        timeout, this::readStatus, status -> status.listProblems().stream().findFirst());
  }

  /** Waits until the shard has a leader, and returns its node id. */
  public int waitForLeader(int shardId, Duration timeout) {
    return requireNonNull(waitForLeaderStatus(shardId, timeout).leaderId());
  }

  /** Waits until each replica on the node has applied what its leader has committed now. */
  public void waitUntilCaughtUp(int nodeId, Duration timeout) {
    for (Shard shard : ledger.getTopology().getShardsOn(nodeId)) {
      long commitIndex =
          waitForLeaderStatus(shard.id(), timeout).findLeader().orElseThrow().commitIndex();
      waitForShard(shard.id(), timeout, status -> status.findReplicaProblem(nodeId, commitIndex));
    }
  }

  ShardStatus waitForShard(
      int shardId, Duration timeout, Function<ShardStatus, Optional<String>> findProblem) {
    return Polling.waitForValue(timeout, () -> readShardStatus(shardId), findProblem);
  }

  @Override
  public void close() {
    ledger.close();
  }

  private ShardStatus waitForLeaderStatus(int shardId, Duration timeout) {
    return waitForShard(
        shardId,
        timeout,
        status -> status.leaderId() == null ? status.findMembershipProblem() : Optional.empty());
  }

  private CompletableFuture<List<ServerStatus>> probeServers(Topology topology) {
    List<CompletableFuture<ServerStatus>> probes = new ArrayList<>();
    for (Node node : topology.nodes()) {
      probes.add(probeServer(topology, ServerId.ofNode(node.id()), node.address(), node.zone()));
    }
    for (Gateway gateway : topology.gateways()) {
      probes.add(
          probeServer(
              topology,
              ServerId.ofGateway(gateway.id()),
              gateway.servesPublicApi() ? gateway.publicAddress() : gateway.bankAddress(),
              gateway.zone()));
    }
    return Futures.collectResults(probes);
  }

  private CompletableFuture<ServerStatus> probeServer(
      Topology topology, ServerId server, Address address, @Nullable String zone) {
    Address monitoringAddress = server.getMonitoringAddress(topology);
    return monitoring
        .findReadinessProblem(monitoringAddress)
        .thenCompose(
            problem ->
                server.isNode() || problem.isPresent()
                    ? CompletableFuture.completedFuture(problem)
                    : monitoring.findSettlementProblem(monitoringAddress))
        .thenApply(
            problem -> new ServerStatus(server.toString(), address, zone, problem.orElse(null)));
  }
}
