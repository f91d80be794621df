package org.offpay.node;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.offpay.cluster.config.Topology;
import org.offpay.cluster.config.Zones;
import org.offpay.cluster.monitoring.DiskMetrics;
import org.offpay.consensus.health.Slowness;
import org.offpay.node.proposal.AdmissionLimit;
import org.offpay.node.replica.ShardReplica;

/** Registers a node's Prometheus metrics. A replica's metrics are 0 while it is not running. */
final class NodeMetrics {
  private static final double MILLIS_PER_SECOND = 1000;
  private static final long MAX_SIZE_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final MeterRegistry registry;
  private final HostedReplicas replicas;
  private final Map<Integer, List<Meter>> metersByShard = new HashMap<>();
  private volatile Set<Integer> shardIdsWithMajorityZone = Set.of();

  NodeMetrics(MeterRegistry registry, HostedReplicas replicas, Path dataDirectory) {
    this.registry = registry;
    this.replicas = replicas;
    Gauge.builder("offpay.data.directory.bytes", createSizeReader(dataDirectory, "**"))
        .description("Size of the data directory, with hard links counted once")
        .register(registry);
    Gauge.builder("offpay.raft.log.bytes", createSizeReader(dataDirectory, "*/raft/*/log/**"))
        .description("Size of the Raft logs")
        .register(registry);
    DiskMetrics.registerGauges(registry, dataDirectory);
  }

  /**
   * Repeats its last result for 20 times as long as the walk took, which is long with many shards.
   */
  private static Supplier<Number> createSizeReader(Path directory, String glob) {
    return new Supplier<>() {
      private long expiryNanos = System.nanoTime();
      private Number sizeBytes = 0;

      @Override
      public synchronized Number get() {
        long startNanos = System.nanoTime();
        if (startNanos - expiryNanos >= 0) {
          sizeBytes = DiskUsage.sumFileSizes(directory, glob);
          expiryNanos =
              startNanos + Math.min(MAX_SIZE_AGE_NANOS, 20 * (System.nanoTime() - startNanos));
        }
        return sizeBytes;
      }
    };
  }

  /** Reports exactly the shards that {@code topology} places on {@code nodeId} from now on. */
  void updateShards(Topology topology, int nodeId) {
    List<Topology.Shard> shards = topology.getShardsOn(nodeId);
    shardIdsWithMajorityZone =
        shards.stream()
            .filter(shard -> Zones.findMajorityZone(topology, shard).isPresent())
            .map(Topology.Shard::id)
            .collect(Collectors.toSet());
    Set<Integer> shardIds = shards.stream().map(Topology.Shard::id).collect(Collectors.toSet());
    shardIds.forEach(shard -> metersByShard.computeIfAbsent(shard, this::registerMeters));
    metersByShard.forEach(
        (shard, meters) -> {
          if (!shardIds.contains(shard)) {
            meters.forEach(registry::remove);
          }
        });
    metersByShard.keySet().retainAll(shardIds);
  }

  private List<Meter> registerMeters(int shard) {
    List<Meter> meters = new ArrayList<>(registerReplicaMeters(shard));
    for (Slowness cause : Slowness.values()) {
      meters.add(
          Gauge.builder(
                  "offpay.shard.avoided",
                  () ->
                      readValue(
                          shard,
                          replica ->
                              replica.getGroup().getStatus().slowness().equals(Optional.of(cause))
                                  ? 1
                                  : 0))
              .description("1 while this replica is avoided as leader for the cause")
              .tags(
                  "shard", Integer.toString(shard), "cause", cause.name().toLowerCase(Locale.ROOT))
              .register(registry));
    }
    return meters;
  }

  private List<Meter> registerReplicaMeters(int shard) {
    return List.of(
        addGauge(
            shard,
            "zone.risk",
            "1 if the loss of one zone would stop the shard",
            replica -> shardIdsWithMajorityZone.contains(shard) ? 1 : 0),
        addGauge(
            shard,
            "leader",
            "1 if this replica leads",
            replica -> replica.getGroup().isLeader() ? 1 : 0),
        addGauge(
            shard,
            "caught.up",
            "1 if this replica runs and is current",
            replica -> replica.getStatus().caughtUp() ? 1 : 0),
        addGauge(shard, "term", "Raft term", replica -> replica.getStatus().term()),
        addGauge(
            shard,
            "commit.index",
            "Last committed log index",
            replica -> replica.getStatus().commitIndex()),
        addGauge(
            shard,
            "applied.index",
            "Last applied log index",
            replica -> replica.getStatus().appliedIndex()),
        addGauge(
            shard,
            "outbox.age.seconds",
            "Age of the oldest unacknowledged credit",
            replica -> replica.getState().outboxAgeMillis() / MILLIS_PER_SECOND),
        addGauge(
            shard,
            "expiry.lag.seconds",
            "How much later than its margin an upload deadline is enforced",
            replica -> replica.getExpiryState().lagMillis() / MILLIS_PER_SECOND),
        addGauge(
            shard,
            "expiry.margin.seconds",
            "The policy's expiry margin",
            replica -> replica.getExpiryState().marginMillis() / MILLIS_PER_SECOND),
        addGauge(
            shard,
            "expiry.stopped",
            "1 while an operator or the grace period of a restore stops expiry",
            replica -> replica.getExpiryState().isRunning() ? 0 : 1),
        addGauge(
            shard,
            "clock.gap.seconds",
            "How far this node's wall clock is ahead of the shard's confirmed time",
            replica -> replica.getClockGapMillis() / MILLIS_PER_SECOND),
        addGauge(
            shard,
            "fraud.timestamp.seconds",
            "Time of the latest double spend or overspend; 0 if there is none",
            replica -> replica.getLatestFraudMillis() / MILLIS_PER_SECOND),
        addGauge(
            shard,
            "live.allowances",
            "Allowances that hold escrow",
            replica -> replica.getState().liveAllowanceCount()),
        addGauge(
            shard,
            "queued.bytes",
            "Memory of unanswered calls",
            replica -> sumLimits(replica, AdmissionLimit::getAdmittedBytes)),
        addCounter(
            shard,
            "overload.refusals",
            "Calls refused as overload",
            replica -> sumLimits(replica, AdmissionLimit::getRefusalCount)),
        addGauge(
            shard,
            "damaged.files",
            "Snapshot files that await repair",
            replica -> replica.getRepairCounters().getDamagedFileCount()),
        addGauge(
            shard,
            "missing.bytes",
            "Archive segments that the replica has yet to fetch",
            replica -> replica.getStatus().missingBytes()),
        addCounter(
            shard,
            "repairs",
            "Repairs of damaged files",
            replica -> replica.getRepairCounters().getRepairCount()),
        addCounter(
            shard,
            "scrubbed.bytes",
            "Bytes that the scrubber has read",
            replica -> replica.getRepairCounters().getScrubbedBytes()),
        addCounter(
            shard,
            "scrub.passes",
            "Completed checks of all files",
            replica -> replica.getRepairCounters().getPassCount()),
        addCounter(
            shard,
            "transfer.failures",
            "Failed attempts to deliver credits to a shard",
            ShardReplica::getTransferFailureCount),
        addCounter(
            shard, "payments", "Settled payments", replica -> replica.getState().paymentCount()),
        addCounter(
            shard,
            "credits",
            "Applied netted credits",
            replica -> replica.getState().creditCount()));
  }

  private Meter addGauge(
      int shard, String name, String description, Function<ShardReplica, Number> reader) {
    return Gauge.builder("offpay.shard." + name, () -> readValue(shard, reader))
        .description(description)
        .tag("shard", Integer.toString(shard))
        .register(registry);
  }

  private Meter addCounter(
      int shard, String name, String description, Function<ShardReplica, Number> reader) {
    return FunctionCounter.builder(
            "offpay.shard." + name, replicas, unused -> readValue(shard, reader))
        .description(description)
        .tag("shard", Integer.toString(shard))
        .register(registry);
  }

  private double readValue(int shard, Function<ShardReplica, Number> reader) {
    return replicas.findReplica(shard).map(reader).orElse(0).doubleValue();
  }

  private static long sumLimits(ShardReplica replica, ToLongFunction<AdmissionLimit> reader) {
    return replica.getAdmissionLimits().stream().mapToLong(reader).sum();
  }
}
