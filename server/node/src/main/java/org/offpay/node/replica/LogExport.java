package org.offpay.node.replica;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.offpay.consensus.RaftGroup;
import org.offpay.ledgerclient.admin.LogChunk;
import org.offpay.ledgerclient.admin.NodeAdminClient;

/**
 * Serves a leader's committed log to a backup follower. The node keeps no state for a follower, so
 * a stopped one neither delays a commit nor holds back compaction.
 */
public final class LogExport {
  private LogExport() {}

  /** See {@link NodeAdminClient#readLog}. {@code executor} may block on the disk. */
  public static CompletableFuture<LogChunk> readChunk(
      RaftGroup<?> group, long fromIndex, Executor executor) {
    return readChunk(group, fromIndex, Long.MAX_VALUE, NodeAdminClient.MAX_CHUNK_BYTES, executor);
  }

  /** See {@link NodeAdminClient#readLogRange}. */
  public static CompletableFuture<LogChunk> readRange(
      RaftGroup<?> group, long fromIndex, long lastIndex, Executor executor) {
    return readChunk(group, fromIndex, lastIndex, 4 * NodeAdminClient.MAX_CHUNK_BYTES, executor);
  }

  private static CompletableFuture<LogChunk> readChunk(
      RaftGroup<?> group, long fromIndex, long lastIndex, int maxBytes, Executor executor) {
    return group
        .awaitReadIndex()
        .thenApplyAsync(
            commitIndex -> {
              List<byte[]> entries =
                  readEntries(group, fromIndex, Math.min(lastIndex, commitIndex), maxBytes);
              return entries.isEmpty()
                  ? new LogChunk(
                      commitIndex,
                      readEntries(group, commitIndex, commitIndex, maxBytes),
                      commitIndex)
                  : new LogChunk(fromIndex, entries, commitIndex);
            },
            executor);
  }

  private static List<byte[]> readEntries(
      RaftGroup<?> group, long fromIndex, long lastIndex, int maxBytes) {
    List<byte[]> entries = new ArrayList<>();
    long sizeBytes = 0;
    for (long index = fromIndex;
        index <= lastIndex && (sizeBytes < maxBytes || entries.size() < 2);
        index++) {
      ByteBuffer data = group.readCommittedEntry(index).orElse(null);
      if (data == null) {
        break;
      }
      byte[] entry = new byte[data.remaining()];
      data.get(entry);
      entries.add(entry);
      sizeBytes += entry.length;
    }
    return entries;
  }
}
