package org.offpay.gateway.packets;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.offpay.ledger.api.query.ReadEntryFormat;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.ledgerclient.shard.ShardUnavailableException;
import org.offpay.transport.Scheduler;

/**
 * Sends each shard a trivial query now and then, so that an idle gateway knows the shards' leaders,
 * and its operator learns which shards it cannot reach. Runs on the client's scheduler.
 */
final class ShardProber {
  private static final long TIMEOUT_MILLIS = 3_000;

  // The interval grows with the number of gateways, so that a leader's rate of probes does not.
  private static final int MAX_PROBES_PER_SECOND = 12;
  private static final int MAX_INTERVAL_SECONDS = 10;

  private final ShardClient client;
  private final Scheduler scheduler;
  private final Set<Integer> probedShards = new HashSet<>();
  private final Set<Integer> answeringShards = ConcurrentHashMap.newKeySet();
  private volatile boolean isStopped;

  ShardProber(ShardClient client) {
    this.client = client;
    scheduler = client.getScheduler();
    scheduler.execute(this::sendProbes);
  }

  void stop() {
    isStopped = true;
  }

  /** Counts the shards that have not answered since the start or a timeout. Thread-safe. */
  int countUnreachableShards() {
    return client.getTopology().shards().size() - answeringShards.size();
  }

  private void sendProbes() {
    if (isStopped) {
      return;
    }
    IntStream.range(0, client.getTopology().shards().size())
        .filter(probedShards::add)
        .forEach(this::sendProbe);
    int gatewayCount = client.getTopology().gateways().size();
    long intervalMillis =
        1_000L * Math.min(MAX_INTERVAL_SECONDS, 1 + (gatewayCount - 1) / MAX_PROBES_PER_SECOND);
    // Aligned to the wall clock, so that the probes of all gateways share a leader's read barrier.
    long delayMillis =
        intervalMillis - Math.floorMod(scheduler.getWallClockTime().toEpochMilli(), intervalMillis);
    scheduler.scheduleTask(this::sendProbes, TimeUnit.MILLISECONDS.toNanos(delayMillis));
  }

  private void sendProbe(int shard) {
    client
        .call(shard, new ReadEntryFormat(), TIMEOUT_MILLIS)
        .whenComplete(
            (format, error) -> {
              if (error instanceof ShardUnavailableException failure && !failure.isOverloaded()) {
                answeringShards.remove(shard);
                sendProbe(shard);
                return;
              }
              probedShards.remove(shard);
              if (error == null) {
                answeringShards.add(shard);
              }
            });
  }
}
