package org.offpay.node.replica;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.offpay.ledger.api.query.ExpiryState;
import org.offpay.ledger.api.query.ReadConfirmedTime;
import org.offpay.ledger.api.query.ReadExpiry;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.ledgerclient.shard.ShardUnavailableException;
import org.offpay.transport.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The confirmed time at which an added shard starts: that of shard 0. A shard without history could
 * not tell that the clocks have stepped. It also inherits an operator's stop of expiry. Only the
 * proposer's thread uses it.
 */
final class InheritedTime {
  private static final Logger LOGGER = LoggerFactory.getLogger(InheritedTime.class);
  private static final long TIMEOUT_MILLIS = 15_000;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final int shard;
  private final boolean isAdded;
  private final Supplier<CompletableFuture<Long>> timeReader;
  private final Supplier<CompletableFuture<ExpiryState>> expiryReader;
  private boolean isExpiryStopped;

  /** The confirmed time of shard 0 minus this machine's uptime, or 0 if it has not been fetched. */
  private long bootTimeMillis;

  InheritedTime(int shard, ShardClient shardClient) {
    this(
        shard,
        shard >= shardClient.getTopology().foundingShardCount(),
        () -> shardClient.call(0, new ReadConfirmedTime(), TIMEOUT_MILLIS),
        () -> shardClient.call(0, new ReadExpiry(), TIMEOUT_MILLIS));
  }

  InheritedTime(
      int shard,
      boolean isAdded,
      Supplier<CompletableFuture<Long>> timeReader,
      Supplier<CompletableFuture<ExpiryState>> expiryReader) {
    this.expiryReader = expiryReader;
    this.shard = shard;
    this.isAdded = isAdded;
    this.timeReader = timeReader;
  }

  /**
   * Blocks until shard 0 answers, or returns false once {@code isLeader} is false. Call it only
   * before the shard has a confirmed time.
   */
  boolean fetchIfAdded(BooleanSupplier isLeader) {
    while (isAdded && bootTimeMillis == 0) {
      if (!isLeader.getAsBoolean()) {
        return false;
      }
      try {
        long confirmedMillis = timeReader.get().join();
        if (confirmedMillis != 0) {
          long uptimeMillis = BootClock.SYSTEM.getUptimeMillis();
          isExpiryStopped = fetchExpiryStop();
          bootTimeMillis = confirmedMillis - uptimeMillis;
          break;
        }
      } catch (CompletionException e) {
        LOGGER.warn("Shard {} waits for the time of shard 0: {}", shard, e.getMessage());
      }
      LockSupport.parkNanos(RETRY_DELAY_NANOS);
    }
    return true;
  }

  /** Returns the time at {@code uptimeMillis}, or 0 if it has not been fetched. */
  long getTimeMillis(long uptimeMillis) {
    return bootTimeMillis == 0 ? 0 : bootTimeMillis + uptimeMillis;
  }

  boolean isExpiryStopped() {
    return isExpiryStopped;
  }

  /** A leader of a release before 0.8.0, which cannot be stopped, fails the query at once. */
  private boolean fetchExpiryStop() {
    try {
      return expiryReader.get().join().isStopped();
    } catch (CompletionException e) {
      if (Futures.unwrapError(e) instanceof ShardUnavailableException) {
        throw e;
      }
      return false;
    }
  }
}
