package org.offpay.banking;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.offpay.api.history.Cursor;
import org.offpay.ledger.api.query.ReadFeedExtent;

/** The extent of each shard's feed, in order of shard. */
record FeedExtents(List<ReadFeedExtent.Result> shards) {
  static CompletableFuture<FeedExtents> readExtents(BankContext bank) {
    return bank.callAllShards(new ReadFeedExtent()).thenApply(FeedExtents::new);
  }

  List<Long> listEndPositions() {
    return shards.stream().map(shard -> shard.positions().toCursor(shard.recordCount())).toList();
  }

  /** Refuses a cursor that has passed an event that a restore lost. */
  void requireNotLost(Cursor cursor) {
    countEventsAfter(cursor);
  }

  /** Returns where a reader that had reached {@code cursor} continues after a restore. */
  Cursor rewindIfLost(Cursor cursor) {
    return new Cursor(
        IntStream.range(0, shards.size())
            .mapToObj(
                shard -> shards.get(shard).positions().rewindIfLost(cursor.getPosition(shard)))
            .toList());
  }

  long countEventsAfter(Cursor cursor) {
    long eventCount = 0;
    for (int shard = 0; shard < shards.size(); shard++) {
      ReadFeedExtent.Result extent = shards.get(shard);
      eventCount += extent.recordCount() - extent.positions().toIndex(cursor.getPosition(shard));
    }
    return eventCount;
  }
}
