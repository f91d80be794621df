package org.offpay.gateway.banking;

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
import org.offpay.ledger.api.command.RemoveFeedConsumer;
import org.offpay.ledger.api.command.SetFeedCursor;
import org.offpay.ledger.api.feed.FeedCursor;
import org.offpay.ledger.api.query.ListFeedConsumers;
import org.offpay.transport.Futures;

/** The feed's consumers. Each shard stores its own component of a consumer's cursor. */
public final class ConsumerRegistry {
  private final BankContext bank;

  ConsumerRegistry(BankContext bank) {
    this.bank = bank;
  }

  public CompletableFuture<FeedConsumers> listConsumers() {
    return bank.callAllShards(new ListFeedConsumers())
        .thenCompose(
            cursors ->
                FeedExtents.readExtents(bank).thenApply(extents -> mergeCursors(cursors, extents)));
  }

  /** Checks the whole cursor first, because a shard never moves its component back. */
  public CompletableFuture<FeedConsumers> commitCursor(String consumer, @Nullable Cursor cursor) {
    Cursor target = cursor == null ? new Cursor(List.of()) : cursor;
    return FeedExtents.readExtents(bank)
        .thenCompose(
            extents -> {
              extents.requireNotLost(target);
              PageRange.checkCursor(target, extents.listEndPositions());
              return setCursors(consumer, target, extents.shards().size());
            })
        .thenCompose(committed -> listConsumers());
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
      List<ListFeedConsumers.Result> shards, FeedExtents extents) {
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
            consumers.add(
                new FeedConsumer(
                    name, new Cursor(positions), extents.countEventsAfter(new Cursor(positions)))));
    return new FeedConsumers(consumers);
  }
}
