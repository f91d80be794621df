package org.offpay.gateway.packets;

import static org.offpay.ledgerclient.shard.ShardClient.MAX_ANSWER_GAP_NANOS;

import java.util.concurrent.TimeUnit;
import org.offpay.gateway.spool.Partition;
import org.offpay.ledgerclient.shard.ShardSaturatedException;
import org.offpay.ledgerclient.shard.ShardUnavailableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells from the results of recent calls whether a partition's shard is unavailable, or answers but
 * is saturated. Thread-safe. See journal/overload.md.
 */
final class PartitionHealth {
  private static final Logger logger = LoggerFactory.getLogger(PartitionHealth.class);

  /** Longer than one failed replay, which renews it. It lapses if the spool has failed too. */
  private static final long UNAVAILABLE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long SATURATED_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Partition partition;
  private long answeredAtNanos;
  private long failedAtNanos;
  private long saturatedAtNanos;
  private boolean hasFailed;
  private boolean isSaturated;

  PartitionHealth(Partition partition, long nowNanos) {
    this.partition = partition;
    answeredAtNanos = nowNanos - MAX_ANSWER_GAP_NANOS;
  }

  synchronized boolean isUnavailable(long nowNanos) {
    return hasFailed && nowNanos - failedAtNanos < UNAVAILABLE_NANOS;
  }

  /** Only an answer ends saturation, because an outage does not make a shard faster. */
  synchronized boolean isSaturated() {
    return isSaturated;
  }

  synchronized void recordFailure(Throwable error, long nowNanos) {
    boolean isAnswering =
        error instanceof ShardSaturatedException
            || nowNanos - answeredAtNanos < MAX_ANSWER_GAP_NANOS;
    if (isAnswering || (error instanceof ShardUnavailableException cause && cause.isOverloaded())) {
      isSaturated = true;
      saturatedAtNanos = nowNanos;
    }
    if (isAnswering) {
      return;
    }
    if (!hasFailed) {
      logger.warn("Spooling the packets of partition {}: {}", partition, error.toString());
    }
    hasFailed = true;
    failedAtNanos = nowNanos;
  }

  synchronized void recordAnswer(long nowNanos) {
    if (hasFailed) {
      logger.info("Partition {} is available again", partition);
    }
    hasFailed = false;
    answeredAtNanos = nowNanos;
    isSaturated &= nowNanos - saturatedAtNanos < SATURATED_NANOS;
  }
}
