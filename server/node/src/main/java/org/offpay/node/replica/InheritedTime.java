package org.offpay.node.replica;

import java.util.concurrent.CompletionException;
import org.offpay.ledger.api.query.ReadConfirmedTime;
import org.offpay.ledgerclient.shard.ShardClient;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The confirmed time at which an added shard starts: that of shard 0. A shard without history could
 * not tell that the clocks have stepped. Only the proposer's thread uses it.
 */
final class InheritedTime {
  private static final Logger LOGGER = LoggerFactory.getLogger(InheritedTime.class);
  private static final long TIMEOUT_MILLIS = 15_000;

  private final int shard;
  private final ShardClient shardClient;

  /** The confirmed time of shard 0 minus this machine's uptime, or 0 if it has not been fetched. */
  private long bootTimeMillis;

  InheritedTime(int shard, ShardClient shardClient) {
    this.shard = shard;
    this.shardClient = shardClient;
  }

  /** Blocks. Call it only before the shard's first entry, when no wallet can be waiting. */
  void fetchIfAdded() {
    if (bootTimeMillis != 0 || shard < shardClient.getTopology().foundingShardCount()) {
      return;
    }
    try {
      long confirmedMillis = shardClient.call(0, new ReadConfirmedTime(), TIMEOUT_MILLIS).join();
      bootTimeMillis =
          confirmedMillis == 0 ? 0 : confirmedMillis - BootClock.SYSTEM.getUptimeMillis();
    } catch (CompletionException e) {
      LOGGER.warn("Cannot read the time of shard 0, so shard {} trusts its clocks", shard, e);
    }
  }

  /** Returns the time at {@code uptimeMillis}, or 0 if it has not been fetched. */
  long getTimeMillis(long uptimeMillis) {
    return bootTimeMillis == 0 ? 0 : bootTimeMillis + uptimeMillis;
  }
}
