package org.offpay.node.healing;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.offpay.cluster.config.DocumentType;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Topology.Shard;
import org.offpay.io.CriticalThreads;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.offpay.ledgerclient.document.DocumentWatcher.Versioned;
import org.offpay.ledgerclient.placement.ClusterLoad;
import org.offpay.ledgerclient.placement.HealingReport;
import org.offpay.ledgerclient.placement.HealingSettings;
import org.offpay.ledgerclient.shard.NodeStatus;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.node.replica.ShardReplica;
import org.offpay.transport.Futures;
import org.offpay.transport.Service;
import org.offpay.transport.ServiceHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls the cluster for the {@link HealingPlanner}, and stores what that decides. */
public final class Healer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Healer.class);
  private static final long POLL_INTERVAL_MILLIS = 2_000;

  /** A longer gap between polls is a pause of this process, and no evidence about other nodes. */
  private static final long MAX_ELAPSED_MILLIS = 6_000;

  private static final long CALL_TIMEOUT_SECONDS = 20;

  private final ShardClient client;
  private final DocumentWatcher<Topology> topologySource;
  private final Supplier<Optional<ShardReplica>> firstShardSource;
  private final MultiGauge zoneRisks;
  private final LongAdder placementCount = new LongAdder();
  private final ScheduledExecutorService scheduler = CriticalThreads.createScheduler("healer");
  private volatile HealingReport report = HealingReport.EMPTY;
  private volatile boolean isPaused;

  // Confined to the scheduler's thread.
  private ClusterObserver observer;
  private HealingPlanner planner;
  private long previousPollNanos = System.nanoTime();

  /** {@code firstShardSource} gives this node's replica of shard 0. */
  public Healer(
      ShardClient client,
      DocumentWatcher<Topology> topologySource,
      Supplier<Optional<ShardReplica>> firstShardSource,
      MeterRegistry registry) {
    this.client = client;
    this.topologySource = topologySource;
    this.firstShardSource = firstShardSource;
    observer = new ClusterObserver(topologySource.getValue());
    planner = new HealingPlanner(observer);
    zoneRisks =
        MultiGauge.builder("offpay.shard.live.zone.risk")
            .description("1 if the loss of one zone would stop the shard, given what is down")
            .register(registry);
    registerMeters(registry);
    scheduler.scheduleWithFixedDelay(
        this::runRound, 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns the handler of {@link Service#HEALING}. */
  public ServiceHandler createService() {
    return (caller, request) -> CompletableFuture.completedFuture(Cbor.encode(report));
  }

  private void runRound() {
    Optional<ShardReplica> replica = firstShardSource.get();
    try {
      if (replica.isPresent() && replica.get().getGroup().isLeader()) {
        healCluster(replica.get());
        return;
      }
      report = HealingReport.EMPTY;
      isPaused = false;
      if (replica.isPresent()) {
        pollCluster(topologySource.getValue());
      } else {
        observer = new ClusterObserver(topologySource.getValue());
        zoneRisks.register(List.of());
      }
    } catch (RuntimeException e) {
      if (!scheduler.isShutdown()) {
        LOGGER.info("Healing repeats a round: {}", Futures.unwrapError(e).toString());
      }
    }
    // The next leader continues the moves from the topology.
    planner = new HealingPlanner(observer);
  }

  private void healCluster(ShardReplica replica) {
    Versioned<Topology> topology = awaitResult(topologySource.refresh());
    pollCluster(topology.value());
    Versioned<HealingSettings> settings = awaitResult(HealingSettings.readSettings(client));
    HealingPlanner.Plan plan = planner.createPlan(settings.value());
    report = plan.report();
    isPaused = settings.value().paused();

    if (!plan.vacatedNodeIds().equals(settings.value().vacatedNodeIds())) {
      storeDocument(
          replica,
          settings
              .value()
              .withVacatedNodes(plan.vacatedNodeIds())
              .createUpdate(settings.version()));
    }
    if (!plan.placements().isEmpty()) {
      List<Shard> shards = new ArrayList<>(topology.value().shards());
      plan.placements().forEach(shard -> shards.set(shard.id(), shard));
      byte[] content = DocumentType.TOPOLOGY.encoder().apply(topology.value().withShards(shards));
      storeDocument(replica, new PutDocument(Topology.DOCUMENT_NAME, topology.version(), content));
      for (Shard shard : plan.placements()) {
        placementCount.increment();
        LOGGER.info(
            "Healing places shard {} on nodes {}, led by node {}",
            shard.id(),
            shard.replicas(),
            shard.preferredLeader());
      }
    }
  }

  private void pollCluster(Topology topology) {
    List<Integer> nodeIds = topology.nodes().stream().map(Topology.Node::id).toList();
    CompletableFuture<ClusterLoad> load = ClusterLoad.readLoad(client, nodeIds);
    List<NodeStatus> nodes =
        awaitResult(Futures.collectSuccesses(nodeIds.stream().map(client::getNodeStatus).toList()));
    long nowNanos = System.nanoTime();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - previousPollNanos);
    previousPollNanos = nowNanos;
    observer.recordPoll(
        topology, nodes, awaitResult(load), Math.min(elapsedMillis, MAX_ELAPSED_MILLIS));
    zoneRisks.register(
        observer.getShards().stream()
            .<MultiGauge.Row<?>>map(
                shard ->
                    MultiGauge.Row.of(
                        Tags.of("shard", Integer.toString(shard.placement().id())),
                        shard.listCriticalZones(topology).isEmpty() ? 0 : 1))
            .toList(),
        /* overwrite= */ true);
  }

  /**
   * Proposes to the local replica. No node may change a document over the network, where a stolen
   * one could undo its revocation.
   */
  private static void storeDocument(ShardReplica replica, PutDocument update) {
    if (awaitResult(replica.executeRequest(update, ShardCodec.encodeRequest(update)))
        instanceof Reply.Refusal refusal) {
      throw new RefusalException(refusal.code(), refusal.message());
    }
  }

  private static <T> T awaitResult(CompletableFuture<T> call) {
    return call.orTimeout(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }

  private void registerMeters(MeterRegistry registry) {
    Gauge.builder("offpay.healing.paused", () -> isPaused ? 1 : 0)
        .description("1 on shard 0's leader while an operator has paused healing")
        .register(registry);
    for (HealingReport.State state : HealingReport.State.values()) {
      Gauge.builder("offpay.healing.shards", () -> report.countShards(state))
          .description("Shards that need healing, as shard 0's leader sees them")
          .tag("state", state.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
    FunctionCounter.builder("offpay.healing.placements", placementCount, LongAdder::sum)
        .description("Placements of a shard that this node has published")
        .register(registry);
  }

  @Override
  public void close() {
    scheduler.shutdown();
  }
}
