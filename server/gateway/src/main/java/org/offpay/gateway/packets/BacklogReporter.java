package org.offpay.gateway.packets;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.offpay.cluster.config.Topology;
import org.offpay.ledger.api.ReportBacklog;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.ledgerclient.shard.ShardUnavailableException;
import org.offpay.transport.Scheduler;

/**
 * Tells each shard when this gateway received its oldest undecided packet that may be for that
 * shard. The time is the shard's confirmed time, derived from its responses, so neither this
 * gateway's wall clock nor a delayed report can make it too late. Runs on the client's scheduler.
 */
final class BacklogReporter {
  private static final long INTERVAL_MILLIS = 1_000;
  private static final long TIMEOUT_MILLIS = 3_000;

  private final int gatewayId;
  private final ShardClient client;
  private final Scheduler scheduler;
  private final IntToLongFunction oldestReceivedAtNanos;
  private final Set<Integer> reportingShards = new HashSet<>();
  private final ShardTimes shardTimes;
  private final Map<Integer, Long> nextIdleReportMillisByShard = new HashMap<>();
  private final Set<Integer> answeringShards = ConcurrentHashMap.newKeySet();
  private final long initialWallOffsetMillis;
  private volatile boolean isStopped;

  BacklogReporter(
      int gatewayId,
      ShardClient client,
      ShardTimes shardTimes,
      IntToLongFunction oldestReceivedAtNanos) {
    this.gatewayId = gatewayId;
    this.client = client;
    this.shardTimes = shardTimes;
    this.oldestReceivedAtNanos = oldestReceivedAtNanos;
    scheduler = client.getScheduler();
    initialWallOffsetMillis = computeWallOffsetMillis();
    scheduler.execute(this::sendReports);
  }

  void stop() {
    isStopped = true;
  }

  /**
   * Counts the shards that have not answered a report since the start or a timeout. Thread-safe.
   */
  int countUnreachableShards() {
    return client.getTopology().shards().size() - answeringShards.size();
  }

  private void sendReports() {
    if (isStopped) {
      return;
    }
    IntStream.range(0, client.getTopology().shards().size())
        .filter(this::isReportDue)
        .filter(reportingShards::add)
        .forEach(this::sendReport);
    // On the wall clock's second, so that the reports of all gateways share a node's wake-up.
    long delayMillis =
        INTERVAL_MILLIS
            - Math.floorMod(scheduler.getWallClockTime().toEpochMilli(), INTERVAL_MILLIS);
    scheduler.scheduleTask(this::sendReports, TimeUnit.MILLISECONDS.toNanos(delayMillis));
  }

  /** Reports are sent every second while they hold expiry back. */
  private boolean isReportDue(int shard) {
    return hasBacklog(shard)
        || scheduler.getNowMillis()
            >= nextIdleReportMillisByShard.getOrDefault(shard, Long.MIN_VALUE);
  }

  /** It grows while this machine is suspended. */
  private long computeWallOffsetMillis() {
    return scheduler.getWallClockTime().toEpochMilli() - scheduler.getNowMillis();
  }

  private boolean hasBacklog(int shard) {
    return scheduler.getNowNanos() - oldestReceivedAtNanos.applyAsLong(shard)
        > TimeUnit.MILLISECONDS.toNanos(INTERVAL_MILLIS);
  }

  private void sendReport(int shard) {
    nextIdleReportMillisByShard.remove(shard);
    // Read first, so that the backlog is that of this topology or a later one.
    Topology topology = client.getTopology();
    long gatewaySetHash =
        ReportBacklog.hashGatewayIds(
            topology.gateways().stream().map(Topology.Gateway::id).toList(),
            topology.findNextGatewayId());
    boolean hasBacklog = hasBacklog(shard);
    // Half an interval early, so that the report is due at a whole number of intervals.
    long nextIdleReportMillis =
        scheduler.getNowMillis()
            + ReportBacklog.getIdleIntervalMillis(client.getTopology().gateways().size())
            - INTERVAL_MILLIS / 2;
    ShardTimeConverter converter = shardTimes.getConverter(shard);
    long oldestMillis =
        converter.convertToShardTime(
            TimeUnit.NANOSECONDS.toMillis(oldestReceivedAtNanos.applyAsLong(shard)));
    client
        .call(shard, new ReportBacklog(gatewayId, oldestMillis, gatewaySetHash), TIMEOUT_MILLIS)
        .whenComplete(
            (result, error) -> {
              if (error instanceof ShardUnavailableException failure && !failure.isOverloaded()) {
                answeringShards.remove(shard);
                sendReport(shard);
                return;
              }
              reportingShards.remove(shard);
              if (error == null) {
                answeringShards.add(shard);
                converter.recordResponse(
                    result.timeMillis(),
                    scheduler.getNowMillis(),
                    computeWallOffsetMillis() - initialWallOffsetMillis > INTERVAL_MILLIS);
                if (!hasBacklog && oldestMillis > 0) {
                  nextIdleReportMillisByShard.put(shard, nextIdleReportMillis);
                }
              }
            });
  }
}
