package org.offpay.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.offpay.api.history.Cursor;
import org.offpay.api.history.FeedConsumers;
import org.offpay.api.history.FeedConsumers.FeedConsumer;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.command.RemoveFeedConsumer;
import org.offpay.ledger.api.command.ResumeFeedConsumer;
import org.offpay.ledger.api.command.SetFeedCursor;
import org.offpay.ledger.api.feed.FeedCursor;
import org.offpay.ledger.api.query.ListFeedConsumers;
import org.offpay.ledger.api.query.ReadRestoreStatus;
import org.offpay.ledger.api.query.ReadRestoreStatus.SuspendedConsumer;
import org.offpay.transport.Futures;

/** The feed's consumers. Each shard stores its own component of a consumer's cursor. */
public final class ConsumerRegistry {
  private static final ReadRestoreStatus.Result NOT_RESTORED =
      new ReadRestoreStatus.Result(0, false, 0, 0, List.of());

  private final BankContext bank;

  ConsumerRegistry(BankContext bank) {
    this.bank = bank;
  }

  public CompletableFuture<FeedConsumers> listConsumers() {
    return bank.callAllShards(new ListFeedConsumers())
        .thenCompose(
            cursors ->
                FeedExtents.readExtents(bank)
                    .thenCompose(
                        extents ->
                            readRestoreStatus(extents)
                                .thenApply(restore -> mergeCursors(cursors, extents, restore))));
  }

  public CompletableFuture<FeedConsumers> commitCursor(String consumer, @Nullable Cursor cursor) {
    Cursor target = cursor == null ? new Cursor(List.of()) : cursor;
    return FeedExtents.readExtents(bank)
        .thenCompose(
            extents ->
                readRestoreStatus(extents)
                    .thenCompose(restore -> applyCommit(consumer, target, extents, restore)))
        .thenCompose(committed -> listConsumers());
  }

  /**
   * Only a cursor that the restored cluster has issued shows that a consumer has seen the restore.
   * Any other may be a repeated commit, which must neither resume it nor move its lost_from.
   */
  private CompletableFuture<?> applyCommit(
      String consumer, Cursor cursor, FeedExtents extents, ReadRestoreStatus.Result restore) {
    long floor = restore.serialFloor();
    int shardCount = extents.shards().size();
    Cursor start = new Cursor(List.of());
    if (floor > 0 && cursor.equals(createResumeCursor(restore))) {
      return resumeConsumer(consumer, start, shardCount);
    }
    // The whole cursor is checked first, because a shard never moves its component back.
    extents.requireNotLost(cursor);
    PageRange.checkCursor(cursor, extents.listEndPositions());
    if (floor > 0 && cursor.positions().stream().anyMatch(position -> position >= floor)) {
      return resumeConsumer(consumer, cursor, shardCount);
    }
    return setCursors(consumer, isSuspended(consumer, restore) ? start : cursor, shardCount);
  }

  /** Its position is the last that the latest restore has skipped, so no earlier commit has it. */
  private static Cursor createResumeCursor(ReadRestoreStatus.Result restore) {
    return new Cursor(List.of(restore.serialFloor() - 1));
  }

  /** Setting a cursor can register and suspend the consumer, so its status is read afterwards. */
  private CompletableFuture<Done> resumeConsumer(String name, Cursor cursor, int shardCount) {
    return setCursors(name, cursor, shardCount)
        .thenCompose(committed -> bank.ledger().callShard(0, new ReadRestoreStatus()))
        .thenCompose(
            restore ->
                isSuspended(name, restore)
                    ? bank.ledger().callShard(0, new ResumeFeedConsumer(name))
                    : completedFuture(new Done()));
  }

  private static boolean isSuspended(String name, ReadRestoreStatus.Result restore) {
    return restore.consumers().stream().anyMatch(consumer -> consumer.name().equals(name));
  }

  private CompletableFuture<ReadRestoreStatus.Result> readRestoreStatus(FeedExtents extents) {
    return extents.shards().get(0).positions().gaps().isEmpty()
        ? completedFuture(NOT_RESTORED)
        : bank.ledger().callShard(0, new ReadRestoreStatus());
  }

  public CompletableFuture<FeedConsumers> removeConsumer(String consumer) {
    RemoveFeedConsumer command = new RemoveFeedConsumer(consumer);
    return bank.ledger()
        .callShard(0, command)
        .thenCompose(closed -> bank.callAllShards(command))
        .thenCompose(done -> listConsumers());
  }

  /** Shard 0 decides first, because a shard that was added later does not know removed names. */
  private CompletableFuture<List<FeedCursor>> setCursors(
      String consumer, Cursor cursor, int shardCount) {
    IntFunction<CompletableFuture<FeedCursor>> setCursor =
        shard ->
            bank.ledger().callShard(shard, new SetFeedCursor(consumer, cursor.getPosition(shard)));
    return setCursor
        .apply(0)
        .thenCompose(
            accepted ->
                Futures.collectResults(
                    IntStream.range(1, shardCount).mapToObj(setCursor).toList()));
  }

  private static FeedConsumers mergeCursors(
      List<ListFeedConsumers.Result> shards,
      FeedExtents extents,
      ReadRestoreStatus.Result restore) {
    Map<String, List<Long>> positionsByName = new TreeMap<>();
    for (int shard = 0; shard < shards.size(); shard++) {
      for (FeedCursor cursor : shards.get(shard).cursors()) {
        positionsByName
            .computeIfAbsent(
                cursor.consumer(), name -> new ArrayList<>(Collections.nCopies(shards.size(), 0L)))
            .set(shard, cursor.position());
      }
    }
    List<FeedConsumer> consumers = new ArrayList<>();
    positionsByName.forEach(
        (name, positions) ->
            consumers.add(describeConsumer(name, new Cursor(positions), extents, restore)));
    return new FeedConsumers(consumers);
  }

  private static FeedConsumer describeConsumer(
      String name, Cursor stored, FeedExtents extents, ReadRestoreStatus.Result restore) {
    long lag = extents.countEventsAfter(stored);
    for (SuspendedConsumer consumer : restore.consumers()) {
      if (consumer.name().equals(name)) {
        List<Long> lostFrom =
            extents.shards().stream()
                .map(shard -> shard.positions().getFirstLostPosition(consumer.serialFloor()))
                .toList();
        // A client that knows only this field must not read on as if nothing was lost.
        List<Long> refused = new ArrayList<>(stored.positions());
        refused.set(0, lostFrom.get(0) + 1);
        // The events after the stored cursor are delivered again, so they are discarded too.
        List<Long> discardFrom =
            IntStream.range(0, lostFrom.size())
                .mapToObj(shard -> Math.min(lostFrom.get(shard), stored.getPosition(shard)))
                .toList();
        return new FeedConsumer(
            name, new Cursor(refused), lag, new Cursor(discardFrom), createResumeCursor(restore));
      }
    }
    return new FeedConsumer(name, stored, lag);
  }
}
