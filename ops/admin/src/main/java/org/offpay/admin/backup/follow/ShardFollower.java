package org.offpay.admin.backup.follow;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.backup.log.SavedLogWriter;
import org.offpay.admin.backup.log.SavedRange;
import org.offpay.ledger.CausalReplay;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.admin.LogChunk;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.transport.Futures;

/** Copies one shard's committed entries from whichever replica leads it. */
final class ShardFollower {
  private static final long POLL_INTERVAL_MILLIS = 200;
  private static final long RETRY_DELAY_MILLIS = 50;
  private static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * A moment at which every committed entry was saved.
   *
   * @param shardTimeMillis the time of the last of them
   * @param monotonicNanos as {@link System#nanoTime}
   */
  record CaughtUp(long shardTimeMillis, long monotonicNanos) {}

  private final LedgerClient ledger;
  private final int shard;
  private final SavedLogWriter log;
  private final Consumer<String> reporter;
  private volatile @Nullable CaughtUp caughtUp;
  private long shardTimeMillis;
  private long quietSinceNanos = System.nanoTime();
  private int replicaIndex;

  ShardFollower(LedgerClient ledger, int shard, Path logDirectory, Consumer<String> reporter)
      throws IOException {
    this.ledger = ledger;
    this.shard = shard;
    this.reporter = reporter;
    log = new SavedLogWriter(logDirectory, SavedLogWriter.DEFAULT_SEGMENT_BYTES);
  }

  SavedRange getRange() {
    return log.getRange();
  }

  Optional<CaughtUp> findCaughtUp() {
    return Optional.ofNullable(caughtUp);
  }

  /** Saves the next chunk, and returns the milliseconds to wait before the next call. */
  long copyChunk() throws IOException {
    long requestedAtNanos = System.nanoTime();
    List<Integer> replicas = ledger.getTopology().getShard(shard).replicas();
    replicaIndex %= replicas.size();
    NodeAdminClient node = new NodeAdminClient(ledger.getShardClient(), replicas.get(replicaIndex));
    LogChunk chunk;
    try {
      chunk = node.readLog(shard, Math.max(1, getRange().lastIndex())).join();
    } catch (CompletionException e) {
      if (requestedAtNanos - quietSinceNanos >= REPORT_DELAY_NANOS) {
        reporter.accept(
            "No replica serves the log of shard "
                + shard
                + ": "
                + Futures.unwrapError(e).getMessage());
        quietSinceNanos = requestedAtNanos;
      }
      replicaIndex++;
      return RETRY_DELAY_MILLIS;
    }
    quietSinceNanos = requestedAtNanos;
    log.appendChunk(chunk);
    chunk.entries().stream()
        .filter(entry -> entry.length > 0)
        .reduce((earlier, later) -> later)
        .ifPresent(entry -> shardTimeMillis = CausalReplay.readTimeMillis(entry));
    if (getRange().lastIndex() < chunk.commitIndex()) {
      return chunk.entries().size() > 1 ? 0 : RETRY_DELAY_MILLIS;
    }
    // A new shard, or a restarted follower, has no time until the leader's next entry.
    if (shardTimeMillis > 0) {
      caughtUp = new CaughtUp(shardTimeMillis, requestedAtNanos);
    }
    return POLL_INTERVAL_MILLIS;
  }
}
