package org.offpay.audit;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.backup.ShardTasks;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.EventPage;
import org.offpay.api.history.LedgerEvent;

/** Reads parts of the feed on several threads. */
final class FeedReader implements AutoCloseable {
  private static final int MAX_STREAM_COUNT =
      Math.max(2, Runtime.getRuntime().availableProcessors());

  /** Reads one page of the feed. */
  interface PageSource {
    EventPage readPage(@Nullable Cursor cursor, Cursor until) throws IOException;
  }

  private final PageSource source;
  private final ExecutorService prefetchThreads = Executors.newCachedThreadPool();

  FeedReader(PageSource source) {
    this.source = source;
  }

  /**
   * Passes each shard's events to {@code consumer} in order, and different shards' concurrently.
   */
  void readEvents(Cursor from, Cursor until, Consumer<List<LedgerEvent>> consumer)
      throws IOException {
    int streamCount = Math.min(MAX_STREAM_COUNT, until.positions().size());
    ShardTasks.runAll(
        streamCount,
        streamCount,
        stream -> {
          Cursor start =
              replacePositions(until, shard -> shard % streamCount == stream, from::getPosition);
          readStream(start, until, consumer);
          return stream;
        });
  }

  /**
   * Reads {@code blocks} again, and reports each that has changed.
   *
   * @param end any cursor after all of them
   * @return the number of events in those that retention has not deleted meanwhile
   */
  long compareBlocks(List<EventBlocks.Block> blocks, Cursor end, Violations violations)
      throws IOException {
    LongAdder eventCount = new LongAdder();
    if (!blocks.isEmpty()) {
      ShardTasks.runAll(
          blocks.size(),
          MAX_STREAM_COUNT,
          index -> {
            eventCount.add(compareBlock(blocks.get(index), end, violations));
            return index;
          });
    }
    return eventCount.sum();
  }

  private int compareBlock(EventBlocks.Block block, Cursor end, Violations violations)
      throws IOException {
    IntPredicate isShard = shard -> shard == block.shard();
    EventBlocks actual = new EventBlocks();
    try {
      readStream(
          replacePositions(end, isShard, shard -> block.fromPosition()),
          replacePositions(end, isShard, shard -> block.toPosition()),
          events -> events.forEach(actual::addEvent));
    } catch (ApiException e) {
      if (e.hasCode(ErrorCode.FEED_TRUNCATED)) {
        return 0;
      }
      throw e;
    }
    if (!actual.finishBlocks().equals(List.of(block))) {
      violations.addViolation(
          "shard %d, positions %d to %d: the events differ from those that an earlier audit verified"
              .formatted(block.shard(), block.fromPosition(), block.toPosition() - 1));
    }
    return block.eventCount();
  }

  /** Fetches the next page while {@code consumer} handles one. */
  private void readStream(Cursor start, Cursor until, Consumer<List<LedgerEvent>> consumer)
      throws IOException {
    EventPage page = source.readPage(start, until);
    while (page.hasMore()) {
      Cursor next = page.nextCursor();
      Future<EventPage> prefetch = prefetchThreads.submit(() -> source.readPage(next, until));
      consumer.accept(page.events());
      page = awaitPage(prefetch);
    }
    consumer.accept(page.events());
  }

  private static EventPage awaitPage(Future<EventPage> page) throws IOException {
    try {
      return page.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading the feed");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }

  private static Cursor replacePositions(
      Cursor cursor, IntPredicate isReplaced, IntToLongFunction replacement) {
    return new Cursor(
        IntStream.range(0, cursor.positions().size())
            .mapToObj(
                shard ->
                    isReplaced.test(shard)
                        ? replacement.applyAsLong(shard)
                        : cursor.getPosition(shard))
            .toList());
  }

  @Override
  public void close() {
    prefetchThreads.shutdownNow();
  }
}
