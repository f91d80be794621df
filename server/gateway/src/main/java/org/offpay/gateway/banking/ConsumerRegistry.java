package org.offpay.gateway.banking;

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
                            listSuspended(extents)
                                .thenApply(
                                    suspended -> mergeCursors(cursors, extents, suspended))));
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
        .thenCompose(committed -> listConsumers())
        .thenCompose(
            listed -> cursor == null ? completedFuture(listed) : resumeConsumer(consumer, listed));
  }

  /** A consumer that names a cursor which is not lost holds no lost event. */
  private CompletableFuture<FeedConsumers> resumeConsumer(String name, FeedConsumers listed) {
    return listed.consumers().stream()
            .anyMatch(consumer -> consumer.name().equals(name) && consumer.lostFrom() != null)
        ? bank.ledger()
            .callShard(0, new ResumeFeedConsumer(name))
            .thenCompose(done -> listConsumers())
        : completedFuture(listed);
  }

  private CompletableFuture<List<SuspendedConsumer>> listSuspended(FeedExtents extents) {
    return extents.shards().get(0).positions().gaps().isEmpty()
        ? completedFuture(List.of())
        : bank.ledger()
            .callShard(0, new ReadRestoreStatus())
            .thenApply(ReadRestoreStatus.Result::consumers);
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
      List<SuspendedConsumer> suspended) {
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
            consumers.add(describeConsumer(name, new Cursor(positions), extents, suspended)));
    return new FeedConsumers(consumers);
  }

  private static FeedConsumer describeConsumer(
      String name, Cursor stored, FeedExtents extents, List<SuspendedConsumer> suspended) {
    long lag = extents.countEventsAfter(stored);
    for (SuspendedConsumer consumer : suspended) {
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
        return new FeedConsumer(name, new Cursor(refused), lag, new Cursor(discardFrom), stored);
      }
    }
    return new FeedConsumer(name, stored, lag);
  }
}
