package org.offpay.bench.cluster;

import static org.offpay.admin.MonitoringClient.sumSeries;

import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.MonitoringClient;
import org.offpay.admin.ServerId;
import org.offpay.bench.cluster.UsageSample.ServerUsage;
import org.offpay.cluster.config.Topology;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledger.api.query.ShardState;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.process.ResourceUsage;
import org.offpay.transport.Futures;

/**
 * Reads a cluster's counters. CPU and memory come from the operating system: directly for a local
 * cluster, otherwise through each server's monitoring port.
 */
public final class ClusterMeter {
  private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(60);

  /** Disk and memory in use: sums over the nodes, except {@code maxRssBytes}. */
  public record NodeFootprint(long ledgerBytes, long raftLogBytes, long maxRssBytes) {}

  private final Topology topology;
  private final ShardClient shardClient;
  private final MonitoringClient monitoring;
  private final List<ServerId> servers;
  private final @Nullable LocalCluster localCluster;

  public ClusterMeter(BankConnection connection, @Nullable LocalCluster localCluster) {
    this.topology = connection.getAdmin().getLedger().getTopology();
    this.shardClient = connection.getAdmin().getLedger().getShardClient();
    this.monitoring = connection.getAdmin().getMonitoring();
    this.servers = connection.getAdmin().getDirectory().listServers();
    this.localCluster = localCluster;
  }

  public UsageSample sampleUsage() {
    Duration ownCpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    Map<ServerId, ServerUsage> usages = new TreeMap<>();
    if (localCluster == null) {
      scrapeMetrics()
          .forEach(
              (server, metrics) ->
                  usages.put(
                      server,
                      new ServerUsage(
                          sumSeries(metrics, "process_cpu_time_ns_total") / 1e9,
                          sumSeries(metrics, "process_resident_memory_peak_bytes"))));
    } else {
      for (ServerId server : servers) {
        ResourceUsage usage = localCluster.getResourceUsage(server);
        usages.put(
            server,
            new ServerUsage(usage.cpuTime().toNanos() / 1e9, (double) usage.peakRssBytes()));
      }
    }
    return new UsageSample(usages, ownCpuTime.toNanos() / 1e9);
  }

  public NodeFootprint measureNodeFootprint() {
    double totalBytes = 0;
    double raftLogBytes = 0;
    double maxRssBytes = 0;
    for (Map.Entry<ServerId, String> server : scrapeMetrics().entrySet()) {
      if (server.getKey().isNode()) {
        String metrics = server.getValue();
        totalBytes += sumSeries(metrics, "offpay_data_directory_bytes");
        raftLogBytes += sumSeries(metrics, "offpay_raft_log_bytes");
        maxRssBytes = Math.max(maxRssBytes, sumSeries(metrics, "process_resident_memory_bytes"));
      }
    }
    return new NodeFootprint(
        (long) (totalBytes - raftLogBytes), (long) raftLogBytes, (long) maxRssBytes);
  }

  /** Returns the refused packets that the running gateways' overflow logs could not keep. */
  public double countDiscardedPackets() {
    return scrapeMetrics().values().stream()
        .mapToDouble(metrics -> sumSeries(metrics, "offpay_gateway_packets_discarded_total"))
        .sum();
  }

  /** Returns the sizes of the running servers' overflow logs. */
  public DoubleSummaryStatistics measureOverflowBytes() {
    return scrapeMetrics().values().stream()
        .mapToDouble(ClusterMeter::sumOverflowBytes)
        .summaryStatistics();
  }

  private static double sumOverflowBytes(String metrics) {
    return metrics
        .lines()
        .filter(line -> line.startsWith("offpay_gateway_spool_size_bytes{partition=\"refused"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  boolean isLocal() {
    return localCluster != null;
  }

  List<ServerId> listServers() {
    return servers;
  }

  String getHost(ServerId server) {
    return server.getMonitoringAddress(topology).host();
  }

  /** Returns the Prometheus text of {@code server}, if it answers. */
  CompletableFuture<Optional<String>> fetchMetrics(ServerId server) {
    return monitoring.fetchMetrics(server.getMonitoringAddress(topology));
  }

  int getReplicaCount() {
    return topology.getShard(0).replicas().size();
  }

  /** Returns the state of each active shard, in order. */
  CompletableFuture<List<ShardState>> readShards() {
    return Futures.collectResults(
        IntStream.range(0, shardClient.getTopology().getActiveShardCount())
            .mapToObj(shard -> shardClient.call(shard, new ReadShard(), SHARD_TIMEOUT.toMillis()))
            .toList());
  }

  /** Returns the Prometheus text of each server that answers. */
  private Map<ServerId, String> scrapeMetrics() {
    Map<ServerId, String> texts = new ConcurrentSkipListMap<>();
    Futures.collectResults(servers.stream().map(server -> scrapeServer(server, texts)).toList())
        .join();
    return texts;
  }

  private CompletableFuture<Void> scrapeServer(ServerId server, Map<ServerId, String> texts) {
    return fetchMetrics(server)
        .thenAccept(metrics -> metrics.ifPresent(text -> texts.put(server, text)));
  }
}
