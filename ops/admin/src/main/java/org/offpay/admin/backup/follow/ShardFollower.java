package org.offpay.admin.backup.follow;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.offpay.admin.backup.log.SavedLogWriter;
import org.offpay.admin.backup.log.SavedRange;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.admin.LogChunk;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.transport.Futures;

/** Copies one shard's committed entries from whichever replica leads it. */
final class ShardFollower {
  private static final long POLL_INTERVAL_MILLIS = 200;
  private static final long RETRY_DELAY_MILLIS = 50;
  private static final long REPORT_DELAY_MILLIS = 10_000;

  private final LedgerClient ledger;
  private final int shard;
  private final SavedLogWriter log;
  private final Consumer<String> reporter;
  private volatile long caughtUpAtMillis;
  private long nextReportMillis = System.currentTimeMillis() + REPORT_DELAY_MILLIS;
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

  /** Returns a local time at which no entry after {@link #getRange} had been committed. */
  long getCaughtUpAtMillis() {
    return caughtUpAtMillis;
  }

  /** Saves the next chunk, and returns the milliseconds to wait before the next call. */
  long copyChunk() throws IOException {
    long requestedAtMillis = System.currentTimeMillis();
    List<Integer> replicas = ledger.getTopology().getShard(shard).replicas();
    replicaIndex %= replicas.size();
    NodeAdminClient node = new NodeAdminClient(ledger.getShardClient(), replicas.get(replicaIndex));
    LogChunk chunk;
    try {
      chunk = node.readLog(shard, Math.max(1, getRange().lastIndex())).join();
    } catch (CompletionException e) {
      if (requestedAtMillis >= nextReportMillis) {
        reporter.accept(
            "No replica serves the log of shard "
                + shard
                + ": "
                + Futures.unwrapError(e).getMessage());
        nextReportMillis = requestedAtMillis + REPORT_DELAY_MILLIS;
      }
      replicaIndex++;
      return RETRY_DELAY_MILLIS;
    }
    nextReportMillis = requestedAtMillis + REPORT_DELAY_MILLIS;
    log.appendChunk(chunk);
    if (getRange().lastIndex() < chunk.commitIndex()) {
      return chunk.entries().size() > 1 ? 0 : RETRY_DELAY_MILLIS;
    }
    caughtUpAtMillis = requestedAtMillis;
    return POLL_INTERVAL_MILLIS;
  }
}
