package org.offpay.admin.backup.follow;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.offpay.ledgerclient.admin.LogChunk;
import org.offpay.ledgerclient.admin.NodeAdminClient;
import org.offpay.transport.TransferWindow;

/**
 * Reads one leader's committed log in order. While the log is ahead, it keeps several ranges of
 * about one chunk in flight, so that the round trip does not limit the rate. Not thread-safe.
 */
final class LogDownload {
  /** Fills 100 MiB/s at a round trip of 150 ms. */
  private static final int MAX_WINDOW_CHUNKS = 16;

  /** How long to read one chunk at a time after a range has failed, as on a node of 0.7.0. */
  private static final long FALLBACK_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Reads entries of one shard from one node. */
  interface Source {
    /** See {@link NodeAdminClient#readLog}. */
    CompletableFuture<LogChunk> readChunk(long fromIndex);

    /** See {@link NodeAdminClient#readLogRange}. */
    CompletableFuture<LogChunk> readRange(long fromIndex, long lastIndex);
  }

  /** {@code requestedAtNanos} precedes the choice of the chunk's commit index. */
  record Response(LogChunk chunk, long requestedAtNanos, long roundTripNanos, int inFlightCount) {}

  private record Range(long fromIndex, long lastIndex, CompletableFuture<Response> response) {}

  private final Source source;
  private final TransferWindow window = new TransferWindow(MAX_WINDOW_CHUNKS);
  private final Deque<Range> ranges = new ArrayDeque<>();
  private long fallbackEndNanos = System.nanoTime();

  LogDownload(Source source) {
    this.source = source;
  }

  /**
   * Returns the entries after {@code savedIndex}, or from it on.
   *
   * @throws CompletionException if the node does not serve them
   */
  Response readAfter(long savedIndex) {
    Response response = takeRange(savedIndex);
    if (response == null) {
      ranges.clear();
      response = timeRequest(() -> source.readChunk(Math.max(1, savedIndex))).join();
    }
    window.recordResponse(response.inFlightCount(), response.roundTripNanos());
    if (System.nanoTime() - fallbackEndNanos >= 0) {
      requestRanges(response.chunk());
    }
    return response;
  }

  /** Returns null unless the oldest range continues the saved log. */
  private @Nullable Response takeRange(long savedIndex) {
    Range range = ranges.poll();
    if (range == null || range.fromIndex() != savedIndex + 1) {
      return null;
    }
    try {
      return range.response().join();
    } catch (CompletionException e) {
      fallbackEndNanos = System.nanoTime() + FALLBACK_NANOS;
      return null;
    }
  }

  private void requestRanges(LogChunk latest) {
    long sizeBytes = latest.entries().stream().mapToLong(entry -> entry.length).sum();
    // A range may be twice as long as the last, whose entries may have been unusually small.
    long entryCount =
        Math.max(
            1,
            latest.entries().size()
                * (long) NodeAdminClient.MAX_CHUNK_BYTES
                / Math.max(sizeBytes, NodeAdminClient.MAX_CHUNK_BYTES / 2));
    long nextIndex =
        ranges.isEmpty()
            ? latest.firstIndex() + latest.entries().size()
            : ranges.getLast().lastIndex() + 1;
    while (ranges.size() < window.getChunkCount()
        && nextIndex + entryCount / 2 <= latest.commitIndex()) {
      long lastIndex = Math.min(nextIndex + entryCount - 1, latest.commitIndex());
      long fromIndex = nextIndex;
      ranges.add(
          new Range(
              fromIndex, lastIndex, timeRequest(() -> source.readRange(fromIndex, lastIndex))));
      nextIndex = lastIndex + 1;
    }
  }

  private CompletableFuture<Response> timeRequest(Supplier<CompletableFuture<LogChunk>> request) {
    long startNanos = System.nanoTime();
    int inFlightCount =
        1 + (int) ranges.stream().filter(range -> !range.response().isDone()).count();
    return request
        .get()
        .thenApply(
            chunk ->
                new Response(chunk, startNanos, System.nanoTime() - startNanos, inFlightCount));
  }
}
