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
    return group
        .awaitReadIndex()
        .thenApplyAsync(
            commitIndex -> {
              LogChunk chunk = readEntries(group, fromIndex, commitIndex);
              return chunk.entries().isEmpty()
                  ? readEntries(group, commitIndex, commitIndex)
                  : chunk;
            },
            executor);
  }

  private static LogChunk readEntries(RaftGroup<?> group, long fromIndex, long commitIndex) {
    List<byte[]> entries = new ArrayList<>();
    long sizeBytes = 0;
    for (long index = fromIndex;
        index <= commitIndex && (sizeBytes < NodeAdminClient.MAX_CHUNK_BYTES || entries.size() < 2);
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
    return new LogChunk(fromIndex, entries, commitIndex);
  }
}
