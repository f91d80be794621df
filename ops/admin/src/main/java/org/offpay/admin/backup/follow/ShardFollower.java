package org.offpay.admin.backup.follow;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.backup.follow.LogDownload.Response;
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
   * A moment of which every committed entry has been saved.
   *
   * @param shardTimeMillis the time of the last saved entry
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
  private @Nullable LogDownload download;

  /** The earliest response whose commit index is not saved yet. */
  private @Nullable Response target;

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
    if (download == null) {
      download = startDownload();
    }
    long savedIndex = getRange().lastIndex();
    Response response;
    try {
      response = download.readAfter(savedIndex);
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
      download = null;
      return RETRY_DELAY_MILLIS;
    }
    quietSinceNanos = requestedAtNanos;
    LogChunk chunk = response.chunk();
    log.appendChunk(chunk);
    chunk.entries().stream()
        .filter(entry -> entry.length > 0)
        .reduce((earlier, later) -> later)
        .ifPresent(entry -> shardTimeMillis = CausalReplay.readTimeMillis(entry));
    boolean isCurrent = getRange().lastIndex() >= chunk.commitIndex();
    if (target == null || isCurrent) {
      target = response;
    }
    if (getRange().lastIndex() >= target.chunk().commitIndex()) {
      // A new shard, or a restarted follower, has no time until the leader's next entry.
      if (shardTimeMillis > 0) {
        caughtUp = new CaughtUp(shardTimeMillis, target.requestedAtNanos());
      }
      target = null;
    }
    if (isCurrent) {
      return POLL_INTERVAL_MILLIS;
    }
    return getRange().lastIndex() > savedIndex ? 0 : RETRY_DELAY_MILLIS;
  }

  private LogDownload startDownload() {
    List<Integer> replicas = ledger.getTopology().getShard(shard).replicas();
    replicaIndex %= replicas.size();
    NodeAdminClient node = new NodeAdminClient(ledger.getShardClient(), replicas.get(replicaIndex));
    return new LogDownload(
        new LogDownload.Source() {
          @Override
          public CompletableFuture<LogChunk> readChunk(long fromIndex) {
            return node.readLog(shard, fromIndex);
          }

          @Override
          public CompletableFuture<LogChunk> readRange(long fromIndex, long lastIndex) {
            return node.readLogRange(shard, fromIndex, lastIndex);
          }
        });
  }
}
