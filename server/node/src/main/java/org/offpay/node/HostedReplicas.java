package org.offpay.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.FileUtils;
import org.offpay.cluster.config.Topology;
import org.offpay.consensus.RaftGroup;
import org.offpay.io.CriticalThreads;
import org.offpay.io.DurableFiles;
import org.offpay.ledgerclient.admin.RecoveryConsent;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.offpay.ledgerclient.placement.ShardStatus;
import org.offpay.ledgerclient.shard.ReplicaRole;
import org.offpay.ledgerclient.shard.ReplicaStatus;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.node.replica.ReplicaDirectory;
import org.offpay.node.replica.ShardReplica;
import org.offpay.transport.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's replicas in line with the topology. It starts those that are placed on the node,
 * deletes those that have left their group, and restarts from disk those that have failed.
 */
final class HostedReplicas implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostedReplicas.class);
  private static final long RECONCILE_INTERVAL_MILLIS = 250;
  private static final long SCRUB_INTERVAL_SECONDS = 10;

  /** The first restart is immediate, because it completes a repair. */
  private static final long MIN_RESTART_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long HANDOVER_TIMEOUT_MILLIS = 2_000;

  /** Starts the replica of one shard. */
  @FunctionalInterface
  interface ReplicaFactory {
    ShardReplica startReplica(int shard, Topology topology, ReplicaDirectory directory)
        throws IOException;
  }

  private final int nodeId;
  private final DataDirectory dataDirectory;
  private final DocumentWatcher<Topology> topologySource;
  private final ShardClient client;
  private final ReplicaFactory replicaFactory;
  private final Map<Integer, ShardReplica> replicas = new ConcurrentHashMap<>();
  private final Map<Integer, String> failures = new ConcurrentHashMap<>();
  private final Map<Integer, Long> lastRestartNanos = new HashMap<>();
  private final Map<Integer, CompletableFuture<Boolean>> removalChecks = new HashMap<>();
  private final ScheduledExecutorService scheduler = CriticalThreads.createScheduler("replicas");

  HostedReplicas(
      int nodeId,
      DataDirectory dataDirectory,
      DocumentWatcher<Topology> topologySource,
      ShardClient client,
      ReplicaFactory replicaFactory) {
    this.nodeId = nodeId;
    this.dataDirectory = dataDirectory;
    this.topologySource = topologySource;
    this.client = client;
    this.replicaFactory = replicaFactory;
    reconcileShards();
    scheduler.scheduleWithFixedDelay(
        this::reconcileShards,
        RECONCILE_INTERVAL_MILLIS,
        RECONCILE_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
    scheduler.scheduleWithFixedDelay(
        this::scrubIdentity, SCRUB_INTERVAL_SECONDS, SCRUB_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  Optional<ShardReplica> findReplica(int shard) {
    return Optional.ofNullable(replicas.get(shard));
  }

  /** Returns the random id of the shard's directory. It lasts until the shard has a log. */
  String getOrCreateFoundingId(int shard) throws IOException {
    Path file = dataDirectory.getReplicaDirectory(shard).getFoundingIdFile();
    if (Files.notExists(file)) {
      DurableFiles.write(file, UUID.randomUUID().toString().getBytes(UTF_8));
    }
    return Files.readString(file);
  }

  /** Returns the latest time of a running replica, or 0. */
  long getLatestTimeMillis() {
    return replicas.values().stream()
        .mapToLong(replica -> replica.getState().timeMillis())
        .max()
        .orElse(0);
  }

  /** Returns the status of every running or failed replica, in order of shard. */
  List<ReplicaStatus> listStatuses() {
    Map<Integer, ReplicaStatus> statuses = new TreeMap<>();
    replicas.forEach((shard, replica) -> statuses.put(shard, replica.getStatus()));
    failures.forEach((shard, failure) -> statuses.put(shard, createFailedStatus(shard, failure)));
    return List.copyOf(statuses.values());
  }

  private synchronized void scrubIdentity() {
    try {
      if (!scheduler.isShutdown() && dataDirectory.repairIdentity()) {
        LOGGER.warn("Rewrote a damaged identity file in {}", dataDirectory.getPath());
      }
      for (ReplicaStatus status : listStatuses()) {
        if (status.commitIndex() > 0) {
          Files.deleteIfExists(
              dataDirectory.getReplicaDirectory(status.shard()).getFoundingIdFile());
        }
      }
    } catch (IOException e) {
      LOGGER.error("Cannot update the identity files in {}", dataDirectory.getPath(), e);
    }
  }

  private synchronized void reconcileShards() {
    Topology topology = topologySource.getValue();
    for (int shard = 0; shard < topology.shards().size() && !scheduler.isShutdown(); shard++) {
      try {
        ShardReplica replica = replicas.get(shard);
        if (replica == null) {
          startIfDue(shard, topology);
        } else {
          reconcileReplica(shard, replica, topology);
        }
      } catch (IOException | RuntimeException e) {
        LOGGER.error("Cannot start or stop the replica of shard {}", shard, e);
        failures.put(shard, e.toString());
      }
    }
  }

  private void startIfDue(int shard, Topology topology) throws IOException {
    if (failures.containsKey(shard)) {
      if (pollRemoval(topology.getShard(shard))) {
        FileUtils.deleteDirectory(dataDirectory.getReplicaDirectory(shard).path().toFile());
        failures.remove(shard);
        LOGGER.info("Deleted the failed replica of shard {}, which has left its group", shard);
        return;
      }
      Long previousNanos = lastRestartNanos.get(shard);
      if (previousNanos != null && System.nanoTime() - previousNanos < MIN_RESTART_INTERVAL_NANOS) {
        return;
      }
      lastRestartNanos.put(shard, System.nanoTime());
    }
    // A replica that the topology has dropped may still be needed for a majority until it has left.
    ReplicaDirectory directory = dataDirectory.getReplicaDirectory(shard);
    if (topology.getShard(shard).replicas().contains(nodeId)
        || Files.exists(directory.getRaftDirectory())) {
      DurableFiles.createDirectories(directory.path());
      replicas.put(shard, replicaFactory.startReplica(shard, topology, directory));
      LOGGER.info("Started the replica of shard {}", shard);
    }
    failures.remove(shard);
    removalChecks.remove(shard);
  }

  /**
   * A failed replica cannot find out that it was replaced, and would keep its disk full. Returns
   * whether the previous check found the shard complete without this node, and starts the next.
   */
  private boolean pollRemoval(Topology.Shard placement) {
    if (placement.replicas().contains(nodeId)) {
      removalChecks.remove(placement.id());
      return false;
    }
    CompletableFuture<Boolean> check =
        removalChecks.computeIfAbsent(
            placement.id(),
            shard ->
                Futures.collectSuccesses(
                        placement.replicas().stream().map(client::getNodeStatus).toList())
                    .thenApply(
                        nodes -> ShardStatus.fromReports(placement, nodes).isFullyReplicated()));
    return check.isDone() && removalChecks.remove(placement.id(), check) && check.join();
  }

  private void reconcileReplica(int shard, ShardReplica replica, Topology topology)
      throws IOException {
    ReplicaStatus status = replica.getStatus();
    ReplicaDirectory directory = dataDirectory.getReplicaDirectory(shard);
    switch (status.role()) {
      case REMOVED -> {
        stopReplica(shard, replica, directory.path());
        LOGGER.info("Deleted the replica of shard {}, which has left its group", shard);
      }
      case FAILED -> {
        failures.put(shard, status.detail());
        stopReplica(shard, replica, directory.getStoreDirectory());
      }
      default -> replica.updateTopology(topology);
    }
    if (topology.getShard(shard).state() == Topology.ShardState.JOINING) {
      foundJoiningShard(shard, replica.getGroup());
    }
  }

  /** Needs no operator: a shard that shard 0 still lists as joining has never held a wallet. */
  private void foundJoiningShard(int shard, RaftGroup<?> group) {
    if (group.findAwaitedConsent().equals(Optional.of(RecoveryConsent.FOUND))) {
      topologySource
          .refresh()
          .thenAccept(
              latest -> {
                if (latest.value().getShard(shard).state() == Topology.ShardState.JOINING) {
                  group.grantConsent(RecoveryConsent.FOUND);
                }
              });
    }
  }

  private void stopReplica(int shard, ShardReplica replica, Path obsoleteDirectory)
      throws IOException {
    replicas.remove(shard);
    replica.close();
    FileUtils.deleteDirectory(obsoleteDirectory.toFile());
  }

  private static ReplicaStatus createFailedStatus(int shard, String detail) {
    return new ReplicaStatus(
        shard,
        ReplicaRole.FAILED,
        0,
        null,
        List.of(),
        0,
        0,
        false,
        List.of(),
        detail,
        0,
        0,
        0,
        0,
        0);
  }

  /** Hands over leadership first, so that a planned stop costs clients no election timeout. */
  @Override
  public synchronized void close() {
    scheduler.shutdown();
    List<CompletableFuture<Void>> handovers =
        replicas.values().stream()
            .map(ShardReplica::getGroup)
            .filter(RaftGroup::isLeader)
            .map(RaftGroup::transferLeadership)
            .toList();
    try {
      Futures.collectResults(handovers)
          .orTimeout(HANDOVER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException e) {
      LOGGER.info("Stopping without a leadership transfer: {}", e.getMessage());
    }
    replicas.values().forEach(replica -> replica.getGroup().startShutdown());
    replicas.values().forEach(ShardReplica::close);
    replicas.clear();
  }
}
